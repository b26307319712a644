package com.wakefield.wex.transport.tcp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sending half of a connection: buffers its frames, compresses them on a slow network, and writes them. */
public final class ConnectionOutput {
    static final long IMMEDIATELY = Long.MIN_VALUE;

    /** The highest priority first. */
    static final Comparator<ConnectionOutput> WRITE_ORDER =
            (left, right) -> Double.compare(right.priority, left.priority);

    /** Output that misses its turn in a burst of reports waits about this much longer. */
    private static final long DEFERRAL_NS = MICROSECONDS.toNanos(300);

    /** Includes the waits for two busy event loops. */
    private static final long MAX_LAN_ROUND_TRIP_NS = MICROSECONDS.toNanos(400);

    /** The cost of a longer write is that of its bytes, so waiting for more would save nothing. */
    private static final int FULL_BATCH_LENGTH = 32 * 1024;

    private final Socket socket;
    private final FlushScheduler scheduler;
    private final Supplier<FrameCompressor> compressorSupplier;
    private final Owner owner;
    private final OutputBuffer buffer = new OutputBuffer();
    private @Nullable FrameCompressor compressor;
    private @Nullable Consumer<OutputBuffer> writeListener;
    private FlushScheduler.Group group;
    private boolean isCompressionOptional;
    private boolean flushScheduled;
    private boolean blocked;
    private boolean closed;
    private int bytesSinceLastWrite;
    private long writtenBytes;
    private long writeCount;
    private long lastWriteNs = IMMEDIATELY;
    private long firstClaimNs;
    private double priority;
    private long networkDelayNs;
    private long lowestRoundTripNs;

    /** The connection's reactions to the outcome of a write. */
    public interface Owner {
        /** The result of {@link #isBlocked} has changed. */
        void onBlockedChanged();

        /** The socket has failed, and the pending output was discarded. */
        void onWriteFailure();
    }

    public ConnectionOutput(
            Socket socket, FlushScheduler scheduler, Supplier<FrameCompressor> compressorSupplier, Owner owner) {
        this.socket = socket;
        this.scheduler = scheduler;
        this.compressorSupplier = compressorSupplier;
        this.group = scheduler.getGroup(false);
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
            group.scheduleFlush(this);
        }
        if (bytesSinceLastWrite == 0) {
            firstClaimNs = scheduler.getNowNs();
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

    public boolean hasCompressor() {
        return compressor != null;
    }

    public void prioritize() {
        group = scheduler.getGroup(true);
    }

    public void makeCompressionOptional() {
        isCompressionOptional = true;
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
        if (computeFlushTimeNs() <= scheduler.getNowNs()) {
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
        if (compressor != null && bytesSinceLastWrite >= FrameCompressor.MIN_RUN_LENGTH && !isCpuBottleneck()) {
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
        lastWriteNs = scheduler.getNowNs();
        group.getPolicy().recordWrite();
    }

    /** Makes this discard all later output. */
    public void close() {
        closed = true;
    }

    /** Both are of the recent samples. Only the median shows the cost of a virtual network's packets. */
    void setRoundTrips(long lowestNs, long medianNs) {
        // Between two saturated loops, even loopback can have a long round trip in every sample.
        networkDelayNs = socket.isLoopback() ? 0 : Math.max(0, medianNs - MAX_LAN_ROUND_TRIP_NS);
        lowestRoundTripNs = lowestNs;
        // Beyond a LAN, bandwidth is taken to cost more than the CPU time of LZ4.
        compressor = networkDelayNs > 0 && lowestNs >= MAX_LAN_ROUND_TRIP_NS ? compressorSupplier.get() : null;
    }

    /** Makes the pending output due in this iteration. */
    void expedite() {
        lastWriteNs = IMMEDIATELY;
    }

    /** Returns when the scheduler calls {@link #runScheduledFlush}, which is at once if that would write nothing. */
    long computeFlushTimeNs() {
        boolean writesNothing = bytesSinceLastWrite == 0 || blocked || closed;
        if (writesNothing || bytesSinceLastWrite >= FULL_BATCH_LENGTH || lastWriteNs == IMMEDIATELY) {
            return IMMEDIATELY;
        }
        FlushPolicy policy = group.getPolicy();
        long intervalNs = policy.computeIntervalNs(bytesSinceLastWrite, networkDelayNs, lowestRoundTripNs);
        long dueNs = lastWriteNs + Math.max(intervalNs, group.computeMinIntervalNs());
        return networkDelayNs == 0 ? dueNs : policy.alignToBurst(Math.max(dueNs, firstClaimNs), networkDelayNs);
    }

    /**
     * Sets the key of {@link #WRITE_ORDER} to the pending bytes times the cube of their age after one more deferral.
     * With a lower power, the large batches of a saturated loop overtake a single message for milliseconds.
     */
    void updatePriority() {
        long ageNs = scheduler.getNowNs() - firstClaimNs + DEFERRAL_NS;
        priority = (double) bytesSinceLastWrite * ageNs * ageNs * ageNs;
    }

    void runScheduledFlush() {
        flushScheduled = false;
        flush();
    }

    /** A full socket shows that bandwidth is the bottleneck, however late the loop is. */
    private boolean isCpuBottleneck() {
        return isCompressionOptional && !blocked && scheduler.isLoopLate();
    }
}
