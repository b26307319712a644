package com.wakefield.wex.replication.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.CompressedEntriesDecoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.EnableCompressionEncoder;
import com.wakefield.wex.protocol.codec.JournalInfoDecoder;
import com.wakefield.wex.protocol.codec.JournalQueryEncoder;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.codec.SavedEntriesDecoder;
import com.wakefield.wex.protocol.codec.SnapshotChunkDecoder;
import com.wakefield.wex.protocol.codec.SnapshotRequestEncoder;
import com.wakefield.wex.protocol.codec.SubscribeOutputEncoder;
import com.wakefield.wex.replication.follower.BatchCompressor;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.log.LogWriter;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Copies a replica's newest snapshot, and for a backup the output log up to it. If that replica fails, another
 * continues: the output log is the same on all three.
 */
public final class SnapshotDownload implements ConnectionHandler, Transfer {
    private static final String TEMPORARY_FILE_NAME = "downloaded-snapshot.tmp";

    /** Requests in flight, so that a distant source is not limited to a chunk for each round trip. */
    private static final int WINDOW_CHUNK_COUNT = 16;

    /** A replica that lacks a record waits for its repair, which its peers need not. */
    private static final long PROGRESS_TIMEOUT_NS = SECONDS.toNanos(5);

    private final String setName;
    private final Disk disk;
    private final Worker worker;
    private final long minPosition;
    private final Runnable onComplete;
    private final @Nullable AsyncLogWriter outputWriter;
    private final Connector connector;
    private final Timer progressTimer;
    private final BatchCompressor compressor = new BatchCompressor();
    private long requestedPosition;
    private long requestedFileOffset;
    private boolean receivingChunks;
    private long snapshotPosition;
    private long outputLimitPosition;
    private long outputPosition;
    private long receivedBytes;
    private String lastFailure = "";
    private boolean complete;

    SnapshotDownload(EventLoop loop, FollowerOptions options, String setName, Disk disk, LogSizes sizes) {
        this(loop, options, setName, disk, new LogWriter(disk, LogKind.OUTPUT, sizes), 1, () -> {});
    }

    /** Copies only the snapshot, and only if it is at {@code minPosition} or later. */
    public SnapshotDownload(EventLoop loop, FollowerOptions options, Disk disk, long minPosition, Runnable onComplete) {
        this(loop, options, "the followed set", disk, null, minPosition, onComplete);
    }

    private SnapshotDownload(
            EventLoop loop,
            FollowerOptions options,
            String setName,
            Disk disk,
            @Nullable LogWriter outputLog,
            long minPosition,
            Runnable onComplete) {
        this.minPosition = minPosition;
        this.onComplete = onComplete;
        this.setName = setName;
        this.disk = disk;
        this.worker = loop.createWorker("snapshot-download");
        this.progressTimer = loop.createTimer(this::onProgressTimeout);
        List<Endpoint> endpoints = new ArrayList<>(options.replicas().stream()
                .map(replica -> replica.getEndpoint(options.service()))
                .toList());
        // The first replica is the most likely primary.
        Collections.reverse(endpoints);
        this.connector = new Connector(loop, endpoints, ConnectionOptions.INTERNAL, options.credentials(), this);
        this.outputWriter = outputLog == null
                ? null
                : new AsyncLogWriter(
                        worker, outputLog, enabled -> connector.getConnection().setReadEnabled(enabled));
    }

    /** Stops the copy. Writes that have been queued still run. */
    public void cancel() {
        progressTimer.cancel();
        connector.close();
        worker.execute(() -> disk.delete(TEMPORARY_FILE_NAME));
    }

    @Override
    public boolean isComplete() {
        return complete;
    }

    @Override
    public long getReceivedBytes() {
        return receivedBytes;
    }

    @Override
    public String describeStall() {
        return "no replica of " + setName + " sends a snapshot" + lastFailure;
    }

    @Override
    public void onOpen(Connection connection) {
        progressTimer.schedule(PROGRESS_TIMEOUT_NS);
        connection.append(new EnableCompressionEncoder());
        if (snapshotPosition == 0) {
            connection.append(new JournalQueryEncoder());
        } else {
            requestOutput(connection);
        }
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        switch (frame.getType()) {
            case JournalInfoDecoder.TEMPLATE_ID -> onJournalInfo(connection, frame.decode(new JournalInfoDecoder()));
            case SnapshotChunkDecoder.TEMPLATE_ID -> onChunk(connection, frame);
            case CompressedEntriesDecoder.TEMPLATE_ID -> onOutputRecords(compressor.decompressFrame(frame));
            case ReplicaStatusDecoder.TEMPLATE_ID -> {}
            default -> throw frame.createUnexpectedTypeException();
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        receivingChunks = false;
        lastFailure = " (" + connector.getEndpoint() + ": " + message + ")";
    }

    private void onProgressTimeout() {
        connector.getConnection().disconnect(DisconnectReason.TIMEOUT, "no snapshot chunk or output record arrives");
    }

    private void onJournalInfo(Connection connection, JournalInfoDecoder info) {
        requestedPosition = info.snapshotPosition();
        if (requestedPosition < minPosition) {
            finishDownload();
            return;
        }
        receivingChunks = true;
        requestedFileOffset = 0;
        worker.execute(() -> disk.delete(TEMPORARY_FILE_NAME));
        for (int count = 0; count < WINDOW_CHUNK_COUNT; count++) {
            requestChunk(connection);
        }
    }

    private void requestChunk(Connection connection) {
        if (receivingChunks && connection.isOpen()) {
            connection
                    .append(new SnapshotRequestEncoder())
                    .position(requestedPosition)
                    .fileOffset(requestedFileOffset);
            requestedFileOffset += RecordBuffer.BATCH_LENGTH;
        }
    }

    private void onChunk(Connection connection, Frame frame) {
        if (!receivingChunks) {
            return;
        }
        SnapshotChunkDecoder chunk = frame.decode(new SnapshotChunkDecoder());
        long fileOffset = chunk.fileOffset();
        byte[] bytes = new byte[frame.getPayloadLength(chunk)];
        frame.getBuffer().getBytes(frame.getPayloadOffset(chunk), bytes);
        receivedBytes += bytes.length;
        progressTimer.schedule(PROGRESS_TIMEOUT_NS);
        worker.execute(() -> writeChunk(bytes, fileOffset), () -> requestChunk(connection));
        if (bytes.length < RecordBuffer.BATCH_LENGTH) {
            receivingChunks = false;
            progressTimer.cancel();
            worker.submit(
                    () -> SnapshotStore.readHeader(disk, TEMPORARY_FILE_NAME),
                    header -> onVerified(connection, header));
        }
    }

    private void writeChunk(byte[] bytes, long fileOffset) {
        try (DiskFile file = disk.open(TEMPORARY_FILE_NAME)) {
            file.write(ByteBuffer.wrap(bytes), fileOffset);
            if (bytes.length < RecordBuffer.BATCH_LENGTH) {
                file.sync();
            } else {
                file.writeBack();
            }
        }
    }

    private void onVerified(Connection connection, Optional<SnapshotStore.Header> header) {
        if (header.isEmpty()) {
            connection.disconnect(DisconnectReason.CLOSED, "its snapshot is damaged or has been replaced");
        } else if (connection.isOpen()) {
            snapshotPosition = requestedPosition;
            outputLimitPosition = outputWriter == null ? 0 : header.get().outputPosition();
            worker.execute(() -> disk.rename(TEMPORARY_FILE_NAME, SnapshotStore.getFileName(snapshotPosition)));
            requestOutput(connection);
        }
    }

    private void requestOutput(Connection connection) {
        if (outputPosition == outputLimitPosition) {
            finishDownload();
        } else {
            progressTimer.schedule(PROGRESS_TIMEOUT_NS);
            connection
                    .append(new SubscribeOutputEncoder())
                    .position(outputPosition)
                    .limitPosition(outputLimitPosition);
        }
    }

    private void onOutputRecords(Frame frame) {
        SavedEntriesDecoder records = frame.decode(new SavedEntriesDecoder());
        int length = frame.getPayloadLength(records);
        requireNonNull(outputWriter).appendRecords(frame.getBuffer(), frame.getPayloadOffset(records), length);
        outputPosition += length;
        receivedBytes += length;
        progressTimer.schedule(PROGRESS_TIMEOUT_NS);
        if (outputPosition == outputLimitPosition) {
            finishDownload();
        }
    }

    private void finishDownload() {
        cancel();
        if (outputWriter == null) {
            worker.execute(() -> {}, this::markComplete);
        } else {
            outputWriter.close(this::markComplete);
        }
    }

    private void markComplete() {
        complete = true;
        onComplete.run();
    }
}
