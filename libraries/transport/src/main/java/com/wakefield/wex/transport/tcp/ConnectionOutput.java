package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.transport.OutputBuffer;
import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sending half of a connection: buffers its frames, compresses them on a slow network, and writes them. */
public final class ConnectionOutput {
    private final Socket socket;
    private final FlushScheduler scheduler;
    private final Supplier<FrameCompressor> compressorSupplier;
    private final long writeCostNs;
    private final Owner owner;
    private final OutputBuffer buffer = new OutputBuffer();
    private @Nullable FrameCompressor compressor;
    private @Nullable Consumer<OutputBuffer> writeListener;
    private boolean flushScheduled;
    private boolean prioritized;
    private boolean blocked;
    private boolean closed;
    private int bytesSinceLastWrite;
    private long writtenBytes;
    private long writeCount;

    /** The connection's reactions to the outcome of a write. */
    public interface Owner {
        /** The result of {@link #isBlocked} has changed. */
        void onBlockedChanged();

        /** The socket has failed, and the pending output was discarded. */
        void onWriteFailure();
    }

    public ConnectionOutput(
            Socket socket,
            FlushScheduler scheduler,
            Supplier<FrameCompressor> compressorSupplier,
            long writeCostNs,
            Owner owner) {
        this.socket = socket;
        this.scheduler = scheduler;
        this.compressorSupplier = compressorSupplier;
        this.writeCostNs = writeCostNs;
        this.owner = owner;
    }

    public OutputBuffer getBuffer() {
        return buffer;
    }

    /** Reserves {@code length} bytes of {@link #getBuffer}, schedules their write, and returns their offset. */
    public int claim(int length) {
        if (closed) {
            buffer.clear();
        } else if (!flushScheduled) {
            flushScheduled = true;
            scheduler.scheduleFlush(this, prioritized);
        }
        bytesSinceLastWrite += length;
        return buffer.claim(length);
    }

    /** Returns the number of bytes that the socket has accepted. */
    public long getWrittenBytes() {
        return writtenBytes;
    }

    public long getWriteCount() {
        return writeCount;
    }

    /** Returns whether the socket's send buffer was full at the last write. */
    public boolean isBlocked() {
        return blocked;
    }

    public void prioritize() {
        prioritized = true;
    }

    public void setWriteListener(Consumer<OutputBuffer> listener) {
        writeListener = listener;
    }

    /** Writes the pending output, unless the socket is known to be full. */
    public void flush() {
        if (!blocked) {
            writePendingBytes();
        }
    }

    /** Like {@link #flush}, but leaves the output that the {@link FlushPolicy} holds back. */
    public void flushIfDue() {
        if (!isPaced()) {
            flush();
        }
    }

    /** Writes as much pending output as the socket accepts. */
    public void writePendingBytes() {
        if (closed || buffer.getPendingBytes() == 0) {
            return;
        }
        if (writeListener != null) {
            writeListener.accept(buffer);
        }
        if (compressor != null && bytesSinceLastWrite >= FrameCompressor.MIN_RUN_LENGTH) {
            buffer.compressLastFrames(bytesSinceLastWrite, compressor);
        }
        bytesSinceLastWrite = 0;
        writeToSocket(buffer);
        boolean hasPendingBytes = buffer.getPendingBytes() > 0;
        if (blocked != hasPendingBytes) {
            blocked = hasPendingBytes;
            owner.onBlockedChanged();
        }
    }

    /** Writes as much of {@code source} as the socket accepts. No other output may be pending. */
    public void writeToSocket(OutputBuffer source) {
        try {
            int pendingBytes = source.getPendingBytes();
            source.writeTo(socket);
            writtenBytes += pendingBytes - source.getPendingBytes();
        } catch (IOException e) {
            source.clear();
            owner.onWriteFailure();
        }
        writeCount++;
    }

    /** Makes this discard all later output. */
    public void close() {
        closed = true;
    }

    void setRoundTripNs(long roundTripNs) {
        compressor = roundTripNs >= FlushPolicy.MIN_PACED_ROUND_TRIP_NS ? compressorSupplier.get() : null;
    }

    /** A connection has a compressor exactly while it is paced. */
    boolean isPaced() {
        return compressor != null;
    }

    long getWriteCostNs() {
        return writeCostNs;
    }

    void runScheduledFlush() {
        flushScheduled = false;
        flush();
    }
}
