package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.SnapshotChunkDecoder;
import com.wakefield.wex.protocol.codec.SnapshotChunkEncoder;
import com.wakefield.wex.protocol.codec.SnapshotRequestDecoder;
import com.wakefield.wex.protocol.codec.SnapshotRequestEncoder;
import com.wakefield.wex.replication.BufferPool;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.storage.Snapshot;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a snapshot file from the primary to a backup that is behind it, in requested chunks. */
final class SnapshotTransfer<S extends StateMachine> {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotTransfer.class);
    private static final String DOWNLOAD_FILE_NAME = "downloaded-snapshot.tmp";
    private static final int CHUNK_LENGTH = RecordBuffer.BATCH_LENGTH;

    /** Requests in flight, so that the primary's reads, the network and this replica's writes overlap. */
    private static final int WINDOW_CHUNK_COUNT = 8;

    private final Disk disk;
    private final Worker worker;
    private final Storage<S> storage;
    private final Runnable beforeInstall;
    private final BufferPool<UnsafeBuffer> chunkBuffers =
            new BufferPool<>(() -> new UnsafeBuffer(new byte[CHUNK_LENGTH]));
    private @Nullable Download download;

    private static final class Download {
        private final Connection connection;
        private final long position;
        private final Consumer<Boolean> onComplete;
        private long fileOffset;
        private long requestedOffset;
        private boolean started;
        private boolean ended;

        Download(Connection connection, long position, Consumer<Boolean> onComplete) {
            this.connection = connection;
            this.position = position;
            this.onComplete = onComplete;
        }
    }

    SnapshotTransfer(EventLoop loop, Disk disk, Storage<S> storage, Runnable beforeInstall) {
        this.disk = loop.getIoScheduler().createPacedDisk(disk);
        this.worker = loop.createWorker("snapshot-transfer");
        this.storage = storage;
        this.beforeInstall = beforeInstall;
    }

    /** Downloads and installs the snapshot at {@code position}. {@code onComplete} gets false if it is damaged. */
    void download(Peer primary, long position, Consumer<Boolean> onComplete) {
        LOG.info("downloading the snapshot at position {} from {}", position, primary);
        download = new Download(primary.getConnection(), position, onComplete);
    }

    /**
     * Starts a requested download once the output of the whole local journal is durable. Installing a snapshot skips
     * any output that is still to be derived, and only one other replica is certain to have or derive it.
     */
    void poll() {
        Download current = download;
        if (current == null || current.started) {
            return;
        }
        if (!storage.isIdle()) {
            storage.getOutputLog().requestWrite();
            return;
        }
        current.started = true;
        storage.getOutputLog()
                .syncInBackground(() -> worker.execute(
                        () -> disk.delete(DOWNLOAD_FILE_NAME),
                        () -> IntStream.range(0, WINDOW_CHUNK_COUNT).forEach(index -> requestChunk(current))));
    }

    void cancelDownload() {
        download = null;
    }

    void onRequest(Connection connection, SnapshotRequestDecoder request) {
        long position = request.position();
        long fileOffset = request.fileOffset();
        if (fileOffset < 0) {
            throw new ProtocolException("fileOffset " + fileOffset + " is negative");
        }
        UnsafeBuffer chunk = chunkBuffers.acquireBuffer();
        Consumer<Integer> sendChunk = length -> {
            connection
                    .append(new SnapshotChunkEncoder(), chunk, 0, length)
                    .position(position)
                    .fileOffset(fileOffset);
            chunkBuffers.releaseBuffer(chunk);
        };
        // A short chunk ends the file, and the backup then catches up from the journal.
        storage.getFailures()
                .submit(
                        Job.READ,
                        worker,
                        () -> readChunk(SnapshotStore.getFileName(position), fileOffset, chunk.byteArray()),
                        sendChunk,
                        () -> sendChunk.accept(0));
    }

    void onChunk(Connection connection, Frame frame) {
        SnapshotChunkDecoder chunk = frame.decode(new SnapshotChunkDecoder());
        Download current = download;
        if (current == null
                || current.ended
                || current.connection != connection
                || current.position != chunk.position()
                || current.fileOffset != chunk.fileOffset()) {
            return;
        }
        byte[] bytes = new byte[frame.getPayloadLength(chunk)];
        frame.getBuffer().getBytes(frame.getPayloadOffset(chunk), bytes);
        long fileOffset = current.fileOffset;
        current.fileOffset += bytes.length;
        worker.execute(() -> writeChunk(bytes, fileOffset), () -> requestChunk(current));
        if (bytes.length < CHUNK_LENGTH) {
            current.ended = true;
            worker.execute(this::syncDownloadedFile, () -> loadDownloadedFile(current));
        }
    }

    private void requestChunk(Download current) {
        if (current == download && !current.ended) {
            current.connection
                    .append(new SnapshotRequestEncoder())
                    .position(current.position)
                    .fileOffset(current.requestedOffset);
            current.requestedOffset += CHUNK_LENGTH;
        }
    }

    private int readChunk(String name, long fileOffset, byte[] destination) {
        try (DiskFile file = disk.openReadOnly(name).orElse(null)) {
            return file == null ? 0 : file.read(ByteBuffer.wrap(destination), fileOffset);
        }
    }

    private void writeChunk(byte[] bytes, long fileOffset) {
        try (DiskFile file = disk.open(DOWNLOAD_FILE_NAME)) {
            file.write(ByteBuffer.wrap(bytes), fileOffset);
            file.writeBack();
        }
    }

    private void syncDownloadedFile() {
        try (DiskFile file = disk.open(DOWNLOAD_FILE_NAME)) {
            file.sync();
        }
    }

    private void loadDownloadedFile(Download current) {
        if (current == download) {
            storage.getSnapshotter()
                    .getWorker()
                    .submit(
                            () -> storage.getSnapshotStore().load(DOWNLOAD_FILE_NAME),
                            snapshot -> finish(current, snapshot));
        }
    }

    private void finish(Download finished, Optional<Snapshot<S>> snapshot) {
        if (finished != download) {
            snapshot.ifPresent(loaded -> loaded.stateMachine().close());
            return;
        }
        download = null;
        if (snapshot.isPresent()) {
            beforeInstall.run();
            storage.install(DOWNLOAD_FILE_NAME, snapshot.get());
            LOG.info("installed the snapshot at position {}", finished.position);
        }
        finished.onComplete.accept(snapshot.isPresent());
    }
}
