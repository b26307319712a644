import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Usage: java DelayProxy.java ROUND_TRIP_MS PORT...
 *
 * <p>Forwards TCP connections from each port of 127.0.0.2 to that of 127.0.0.1, and delays each direction by half of
 * the round trip. It has no congestion window, so it models a link that loses no packets.
 */
public final class DelayProxy {
    private static final int BUFFER_LENGTH = 256 * 1024;
    private static final int MAX_QUEUED_CHUNK_COUNT = 256;

    /** Empty {@code bytes} stand for the end of the stream. */
    private record Chunk(long dueTimeNs, byte[] bytes) {}

    private interface BlockingTask {
        void run() throws IOException, InterruptedException;
    }

    private DelayProxy() {}

    public static void main(String[] arguments) throws IOException {
        long delayNs = MILLISECONDS.toNanos(Long.parseLong(arguments[0])) / 2;
        for (String port : Arrays.copyOfRange(arguments, 1, arguments.length)) {
            ServerSocket listener = new ServerSocket(Integer.parseInt(port), 0, InetAddress.getByName("127.0.0.2"));
            startThread(listener, () -> {
                while (true) {
                    forwardConnection(listener.accept(), delayNs);
                }
            });
        }
    }

    private static void forwardConnection(Socket client, long delayNs) throws IOException {
        try {
            Socket server = new Socket(InetAddress.getByName("127.0.0.1"), client.getLocalPort());
            forwardBytes(client, server, delayNs);
            forwardBytes(server, client, delayNs);
        } catch (IOException e) {
            client.close();
        }
    }

    private static void forwardBytes(Socket source, Socket target, long delayNs) throws IOException {
        target.setTcpNoDelay(true);
        BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_QUEUED_CHUNK_COUNT);
        startThread(() -> chunks.put(new Chunk(System.nanoTime() + delayNs, new byte[0])), () -> {
            byte[] buffer = new byte[BUFFER_LENGTH];
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                chunks.put(new Chunk(System.nanoTime() + delayNs, Arrays.copyOf(buffer, length)));
            }
        });
        startThread(target, () -> {
            for (Chunk chunk = chunks.take(); chunk.bytes().length > 0; chunk = chunks.take()) {
                NANOSECONDS.sleep(chunk.dueTimeNs() - System.nanoTime());
                target.getOutputStream().write(chunk.bytes());
            }
        });
    }

    /** Runs {@code task}, and closes {@code resource} when that ends. */
    private static void startThread(AutoCloseable resource, BlockingTask task) {
        new Thread(() -> {
                    try (resource) {
                        task.run();
                    } catch (Exception e) {
                        // A reset ends a connection like a close does.
                    }
                })
                .start();
    }
}
