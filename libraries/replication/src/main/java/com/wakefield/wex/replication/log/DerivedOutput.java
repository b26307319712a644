package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The output log of a replica that does not run, as a replay from its snapshot completes it. A replica writes that log
 * behind, so the files can lack its end. Those records go to a temporary directory. Every method blocks.
 */
public final class DerivedOutput implements OutputAppender, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DerivedOutput.class);

    private final LogSizes sizes;
    private final SegmentDirectory directory;
    private final SegmentFiles storedFiles;
    private final RecordBuffer records = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
    private OutputEpochs epochs;

    /** The files are known to have the records from the snapshot's position to this one. */
    private long storedEndPosition;

    private long position;
    private @Nullable Tail tail;

    private record Tail(Path path, SegmentDirectory directory, SegmentFiles files) {}

    /** {@code startPosition} and {@code startEpochs} are those of the snapshot. */
    public DerivedOutput(Disk disk, LogSizes sizes, long startPosition, OutputEpochs startEpochs) {
        this.sizes = sizes;
        directory = new SegmentDirectory(disk, LogKind.OUTPUT, sizes);
        directory.setEpochs(startEpochs.toEpochs(Long.MAX_VALUE));
        storedFiles = new SegmentFiles(directory);
        epochs = startEpochs;
        position = startPosition;
        storedEndPosition = startPosition;
    }

    @Override
    public void onEntry(LogRecord entry) {
        if (epochs.isNewEpoch(entry)) {
            epochs = epochs.addEpoch(entry, position);
            directory.setEpochs(epochs.toEpochs(Long.MAX_VALUE));
            storedEndPosition = Math.min(storedEndPosition, position);
        }
    }

    @Override
    public long append(DirectBuffer payload, int offset, int length) {
        long recordPosition = position;
        position += LogRecord.HEADER_LENGTH + length;
        if (tail == null && position > storedEndPosition) {
            loadStoredRecords();
        }
        if (position > storedEndPosition) {
            tail = tail == null ? createTail() : tail;
            records.getBuffer().putBytes(LogRecord.HEADER_LENGTH, payload, offset, length);
            records.store(tail.files(), 0, OutputLog.sealRecord(records, 0, length, recordPosition, epochs));
        }
        return recordPosition;
    }

    /** Returns a handle for reading all records. */
    public SegmentFiles openFiles() {
        SegmentFiles files = new SegmentFiles(directory);
        if (tail != null) {
            files.setTail(storedEndPosition, new SegmentFiles(tail.directory()));
        }
        return files;
    }

    @Override
    public void close() {
        storedFiles.close();
        if (tail != null) {
            tail.files().close();
            tail.directory().getCurrentSegment().close();
            IoUtil.delete(tail.path().toFile(), true);
            tail = null;
        }
    }

    private void loadStoredRecords() {
        try {
            storedEndPosition += records.load(storedFiles, storedEndPosition, Long.MAX_VALUE);
        } catch (UncheckedIOException e) {
            LOG.debug("deriving the output from position {}: {}", storedEndPosition, e.getMessage());
        }
    }

    private Tail createTail() {
        try {
            Path path = Files.createTempDirectory("wex-output-");
            SegmentDirectory tailDirectory = new SegmentDirectory(new FileSystemDisk(path), LogKind.OUTPUT, sizes);
            return new Tail(path, tailDirectory, new SegmentFiles(tailDirectory));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create a directory for the end of the output log: " + e, e);
        }
    }
}
