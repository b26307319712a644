import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.HighResolutionClock;

/** The readers of benchmarks/itch. Arguments: the cluster directory, the load's run.json, and its length in seconds. */
record ItchLatency(ClusterConfig cluster, long peakStartNs, long peakEndNs) implements Callable<Histogram> {
    private static final int READER_COUNT = 4;
    private static final long START_TIMEOUT_NS = SECONDS.toNanos(120);
    private static final long HEARTBEAT_INTERVAL_NS = SECONDS.toNanos(1);
    private static final long NANOS_PER_DAY = DAYS.toNanos(1);
    private static final int TYPE_OFFSET = 2;

    /** Of the tracking number, which is 0, and the 48-bit timestamp. */
    private static final int TIMESTAMP_OFFSET = 6;

    public static void main(String[] arguments) throws Exception {
        ClusterConfig cluster = ClusterDirectory.load(Path.of(arguments[0]));
        long startNs = waitForFile(Path.of(arguments[1]));
        long durationNs = SECONDS.toNanos(Long.parseLong(arguments[2]));
        ItchLatency reader = new ItchLatency(cluster, startNs + durationNs * 2 / 10, startNs + durationNs * 9 / 10);
        Histogram totalUs = new Histogram(3);
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (Future<Histogram> result : executor.invokeAll(Collections.nCopies(READER_COUNT, reader))) {
                totalUs.add(result.get());
            }
        } finally {
            executor.shutdown();
        }
        System.out.println("itch_messages_per_reader " + totalUs.getTotalCount() / READER_COUNT);
        System.out.println("itch_max_us " + totalUs.getMaxValue());
        System.out.println("itch_p50_us " + totalUs.getValueAtPercentile(50));
        System.out.println("itch_p99_us " + totalUs.getValueAtPercentile(99));
    }

    @Override
    public Histogram call() throws IOException {
        Endpoint endpoint = cluster.getNodes(NodeKind.PUBLISHER).get(0).getEndpoint(Service.ITCH);
        Credentials account = cluster.getAccounts(AccessProtocol.ITCH).get(0).credentials();
        // Recording from the start, without resizing, keeps the reader from being recompiled when the peak begins.
        Histogram delaysUs = new Histogram(NANOS_PER_DAY / 1_000, 3);
        Histogram warmUpDelaysUs = delaysUs.copy();
        ByteBuffer input = ByteBuffer.allocateDirect(256 * 1024);
        try (SocketChannel channel = SocketChannel.open(new InetSocketAddress(endpoint.host(), endpoint.port()))) {
            sendPacket(channel, "L%-6s%-10s%10s%20d".formatted(account.username(), account.password(), "", 0));
            long heartbeatNs = 0;
            for (long nowNs = 0; nowNs < peakEndNs; input.compact()) {
                if (channel.read(input) < 0) {
                    throw new EOFException("the publisher closed the connection");
                }
                nowNs = HighResolutionClock.epochNanos();
                recordPackets(input.flip(), nowNs, nowNs < peakStartNs ? warmUpDelaysUs : delaysUs);
                if (nowNs - heartbeatNs > HEARTBEAT_INTERVAL_NS) {
                    sendPacket(channel, "R");
                    heartbeatNs = nowNs;
                }
            }
        }
        return delaysUs;
    }

    private static void recordPackets(ByteBuffer input, long nowNs, Histogram delaysUs) {
        while (input.remaining() > Short.BYTES && input.remaining() >= Short.BYTES + input.getShort(input.position())) {
            int offset = input.position();
            if (input.get(offset + TYPE_OFFSET) == 'S') {
                long timestampNs = input.getLong(offset + TIMESTAMP_OFFSET);
                delaysUs.recordValue(Math.floorMod(nowNs - timestampNs, NANOS_PER_DAY) / 1_000);
            }
            input.position(offset + Short.BYTES + input.getShort(offset));
        }
    }

    private static void sendPacket(SocketChannel channel, String packet) throws IOException {
        channel.write(US_ASCII.encode("\0" + (char) packet.length() + packet));
    }

    /** Returns the time at which {@code file} appeared. */
    private static long waitForFile(Path file) throws InterruptedException {
        long deadlineNs = HighResolutionClock.epochNanos() + START_TIMEOUT_NS;
        while (!Files.exists(file)) {
            if (HighResolutionClock.epochNanos() > deadlineNs) {
                throw new IllegalStateException("the load did not start: " + file + " does not exist");
            }
            Thread.sleep(10);
        }
        return HighResolutionClock.epochNanos();
    }
}
