package com.wakefield.wex.replication.log;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.disk.IoScheduler;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.PageCacheControl;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A repair's write-back gets the error for a segment, which a descriptor that is opened later does not report. */
@Timeout(60)
class BackgroundSyncErrorTest {
    private static final int SEGMENT_LENGTH = 2 * IoScheduler.CHUNK_LENGTH;

    private final CompletableFuture<Void> writeBackStart = new CompletableFuture<>();
    private final CompletableFuture<Void> writeBackEnd = new CompletableFuture<>();
    private SegmentFiles appenderFiles;
    private FutureTask<Void> repair;

    @BeforeEach
    void startRepair(@TempDir Path path) {
        PageCacheControl pageCache = new PageCacheControl() {
            @Override
            public void writeBack(FileChannel channel) throws IOException {
                writeBackStart.complete(null);
                writeBackEnd.join();
                throw new IOException("Input/output error");
            }
        };
        SegmentDirectory directory = SegmentDirectory.scanFiles(
                new FileSystemDisk(path, pageCache), LogKind.JOURNAL, new LogSizes(SEGMENT_LENGTH, 64 * 1024));
        SegmentDirectory pacedDirectory =
                new SegmentDirectory(directory, new IoScheduler(new SystemPlatform().getClock()));
        appenderFiles = new SegmentFiles(directory);
        appenderFiles.write(ByteBuffer.allocate(SEGMENT_LENGTH + 1), 0);
        repair = new FutureTask<>(() -> {
            try (SegmentFiles files = new SegmentFiles(pacedDirectory)) {
                files.write(ByteBuffer.allocate(IoScheduler.CHUNK_LENGTH), 0);
            }
            return null;
        });
        new Thread(repair).start();
        writeBackStart.join();
    }

    @AfterEach
    void closeFiles() {
        writeBackEnd.complete(null);
        assertThatThrownBy(repair::get).hasRootCauseMessage("Input/output error");
        appenderFiles.close();
    }

    @Test
    void shouldFailTheAppendersSyncAfterAFailedWriteBack() {
        writeBackEnd.complete(null);
        assertThatThrownBy(repair::get).hasRootCauseMessage("Input/output error");

        assertThatThrownBy(this::syncBothSegments).hasMessageContaining("another thread's sync of journal-");
    }

    @Test
    void shouldFailTheAppendersSyncIfTheOtherThreadHasYetToRecordItsError() {
        FutureTask<Void> sync = new FutureTask<>(this::syncBothSegments, null);
        Thread appender = new Thread(sync);
        appender.start();
        while (appender.isAlive() && appender.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        writeBackEnd.complete(null);

        assertThatThrownBy(sync::get).hasMessageContaining("another thread's sync of journal-");
    }

    @Test
    void shouldNotWaitForAnEarlierSegmentOrFailForItsError() {
        assertThatCode(() -> appenderFiles.syncAppended(SEGMENT_LENGTH, SEGMENT_LENGTH + 1))
                .doesNotThrowAnyException();
        writeBackEnd.complete(null);
        assertThatThrownBy(repair::get).hasRootCauseMessage("Input/output error");

        assertThatCode(() -> appenderFiles.syncAppended(SEGMENT_LENGTH, SEGMENT_LENGTH + 1))
                .doesNotThrowAnyException();
    }

    private void syncBothSegments() {
        appenderFiles.syncAppended(0, SEGMENT_LENGTH + 1);
    }
}
