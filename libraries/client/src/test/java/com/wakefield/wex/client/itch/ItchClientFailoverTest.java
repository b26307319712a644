package com.wakefield.wex.client.itch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.agrona.CloseHelper;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two scripted publishers on the test's thread. The client's clock advances only when a test says so. */
class ItchClientFailoverTest implements ItchListener {
    private static final String SESSION = "270108P000";
    private static final String OTHER_DAY = "+" + SessionRefusal.OTHER_DAY.formatCause("270111P000");
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final CachedNanoClock clock = new CachedNanoClock();
    private final List<ServerSocketChannel> servers = new ArrayList<>();
    private final List<SocketChannel> connections = new ArrayList<>();
    private final List<String> messages = new ArrayList<>();
    private ItchClient client;
    private int errorCount;

    @BeforeEach
    void startClient() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        List<Endpoint> endpoints = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            ServerSocketChannel server = ServerSocketChannel.open().bind(new InetSocketAddress(loopback, 0));
            server.configureBlocking(false);
            servers.add(server);
            endpoints.add(
                    new Endpoint(loopback.getHostAddress(), server.socket().getLocalPort()));
        }
        ItchOptions options = ItchOptions.forOrders(endpoints, List.of(), new Credentials("itch-1", "password"));
        client = new ItchClient(options.withResumePosition(SESSION, 12), this, clock);
    }

    @AfterEach
    void closeSockets() {
        client.close();
        CloseHelper.closeAll(connections);
        CloseHelper.closeAll(servers);
    }

    @Test
    void shouldFailForASessionOfAnotherDayWhileOnePublisherStaysDown() throws Exception {
        for (int elapsedSeconds = 0; elapsedSeconds < 30; elapsedSeconds += 10) {
            sendPackets(acceptLogin(0), "JS", OTHER_DAY);
            pollUntil(() -> errorCount % 2 == 1);
            advanceClock(100);
            acceptLogin(1).close();
            pollUntil(() -> errorCount % 2 == 0);
            advanceClock(10_000);
        }
        sendPackets(acceptLogin(0), "JS", OTHER_DAY);

        assertThatIllegalStateException()
                .isThrownBy(() -> pollUntil(() -> errorCount == 7))
                .withMessageContaining("no publisher continues session " + SESSION);
        assertThat(messages).isEmpty();
    }

    @Test
    void shouldResetBeforeItFailsForALostDay() throws Exception {
        sendPackets(acceptLogin(0), "JS", "+" + SessionRefusal.LOST_DAY.formatCause("0107ABCDEF"));
        sendPackets(acceptLogin(1), "JS", OTHER_DAY);

        assertThatIllegalStateException().isThrownBy(() -> pollUntil(() -> errorCount == 2));
        assertThat(messages).containsExactly("reset");
        assertThat(client.getSession()).isEmpty();
    }

    @Test
    void shouldLeaveAFrozenPublisherWithinASecond() throws Exception {
        sendPackets(acceptLogin(0), formatLoginAccepted(12), "Sa");
        pollUntil(() -> messages.size() == 1);

        advanceClock(700);
        SocketChannel next = acceptLogin(1);
        sendPackets(next, formatLoginAccepted(13), "Sb");
        pollUntil(() -> messages.size() == 2);
        sendPackets(next, "Sc");
        pollUntil(() -> messages.size() == 3);

        assertThat(messages).containsExactly("12 a", "13 b", "14 c");
    }

    @Test
    void shouldContinueOnItsConnectionIfThatResumesFirst() throws Exception {
        SocketChannel paused = acceptLogin(0);
        sendPackets(paused, formatLoginAccepted(12), "Sa");
        pollUntil(() -> messages.size() == 1);

        advanceClock(700);
        acceptLogin(1);
        sendPackets(paused, "Sb");
        pollUntil(() -> messages.size() == 2);

        assertThat(messages).containsExactly("12 a", "13 b");
    }

    @Override
    public void onMessage(long sequence, ByteBuffer message) {
        messages.add(sequence + " " + US_ASCII.decode(message));
    }

    @Override
    public void onReset() {
        messages.add("reset");
    }

    @Override
    public void onConnectionError(Endpoint server, String cause) {
        errorCount++;
    }

    private void advanceClock(long durationMs) {
        clock.advance(Duration.ofMillis(durationMs).toNanos());
    }

    private SocketChannel acceptLogin(int serverIndex) throws Exception {
        int previousCount = connections.size();
        pollUntil(() -> {
            SocketChannel accepted = servers.get(serverIndex).accept();
            return accepted != null && connections.add(accepted);
        });
        SocketChannel connection = connections.get(previousCount);
        DataInputStream input = new DataInputStream(connection.socket().getInputStream());
        pollUntil(() -> input.available() > 0);
        assertThat(input.readUTF()).contains(SESSION).endsWith(" " + client.getNextSequence());
        return connection;
    }

    private static String formatLoginAccepted(long sequence) {
        return "A%s%20d".formatted(SESSION, sequence);
    }

    private static void sendPackets(SocketChannel connection, String... packets) throws IOException {
        DataOutputStream output = new DataOutputStream(connection.socket().getOutputStream());
        for (String packet : packets) {
            output.writeUTF(packet);
        }
    }

    private void pollUntil(Callable<Boolean> condition) throws Exception {
        long startNs = System.nanoTime();
        while (!condition.call()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(TIMEOUT);
            client.poll(1);
        }
    }
}
