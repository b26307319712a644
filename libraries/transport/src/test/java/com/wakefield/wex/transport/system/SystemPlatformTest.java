package com.wakefield.wex.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ChallengeDecoder;
import com.wakefield.wex.protocol.codec.ChallengeEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SystemPlatformTest {
    private static final Credentials CREDENTIALS = new Credentials("user", "secret");
    private static final ConnectionOptions OPTIONS = new ConnectionOptions(
            256 * 1024,
            64 << 20,
            Duration.ofSeconds(1).toNanos(),
            Duration.ofSeconds(60).toNanos());

    private final SystemPlatform platform = new SystemPlatform();
    private final EventLoop loop = new EventLoop(platform);
    private final Network.Listener listener = loop.listen(new Endpoint("127.0.0.1", 0), OPTIONS, new EchoServer());
    private final Client client = new Client();

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void shouldAuthenticateMoreConnectionsThanOneIterationTakes() {
        List<Connection> connections = Stream.generate(
                        () -> loop.connect(listener.getEndpoint(), OPTIONS, CREDENTIALS, client))
                .limit(50)
                .toList();
        loop.runUntil(() -> connections.stream().allMatch(Connection::isOpen), 0);

        assertThat(client.closeReason).isNull();
    }

    @Test
    void shouldReportASocketThatTheServerClosed() {
        Endpoint closingServer = loop.getNetwork()
                .listen(new Endpoint("127.0.0.1", 0), Socket::close)
                .getEndpoint();
        Client refused = new Client();

        loop.connect(closingServer, OPTIONS, CREDENTIALS, refused);
        loop.runUntil(() -> refused.closeReason != null, 0);

        assertThat(refused.closeReason).isEqualTo(DisconnectReason.CONNECTION_LOST);
    }

    @Test
    void shouldEchoMoreBytesThanTheSocketBuffersHold() {
        int payloadLength = 100_000;
        byte[] bytes = new byte[160 * payloadLength];
        new SplittableRandom(1).nextBytes(bytes);
        Connection connection = loop.connect(listener.getEndpoint(), OPTIONS, CREDENTIALS, client);
        loop.runUntil(connection::isOpen, 0);

        for (int offset = 0; offset < bytes.length; offset += payloadLength) {
            connection.append(new ChallengeEncoder(), new UnsafeBuffer(bytes), offset, payloadLength);
        }
        loop.runUntil(() -> client.payloads.size() == bytes.length || connection.isClosed(), 0);

        assertThat(client.payloads.toByteArray()).isEqualTo(bytes);
    }

    /** The read ends a pause that began after the listener's previous run. */
    @Test
    void shouldDeliverNoFrameOfAConnectionThatTheDispatchListenerClosesAfterItsRead() {
        Connection connection = loop.connect(listener.getEndpoint(), OPTIONS, CREDENTIALS, client);
        loop.runUntil(connection::isOpen, 0);
        long previousReadNs = connection.getReadStartNs();
        platform.setDispatchListener(() -> {
            if (connection.getReadStartNs() != previousReadNs) {
                connection.close();
            }
        });

        connection.append(new ChallengeEncoder(), new UnsafeBuffer(new byte[1]), 0, 1);
        loop.runUntil(() -> client.payloads.size() > 0 || connection.isClosed(), 0);

        assertThat(client.payloads.size()).isZero();
    }

    @Test
    void shouldReportARefusedConnection() {
        listener.close();
        loop.runOnce(0);

        loop.connect(listener.getEndpoint(), OPTIONS, CREDENTIALS, client);
        loop.runUntil(() -> client.closeReason != null, 0);

        assertThat(client.closeReason).isEqualTo(DisconnectReason.CONNECTION_LOST);
    }

    @Test
    void shouldNameAnEndpointThatIsAlreadyInUse() {
        assertThatThrownBy(() -> loop.listen(listener.getEndpoint(), OPTIONS, new EchoServer()))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining(listener.getEndpoint().toString());
    }

    @Test
    void shouldRunATaskOnItsWorkerAndTheCompletionOnTheLoop() {
        List<String> threadNames = new ArrayList<>();
        loop.createWorker("test-worker").submit(Thread::currentThread, workerThread -> {
            threadNames.add(workerThread.getName());
            threadNames.add(Thread.currentThread().getName());
        });
        loop.runUntil(() -> !threadNames.isEmpty(), 0);

        assertThat(threadNames)
                .containsExactly("test-worker", Thread.currentThread().getName());
    }

    private static final class EchoServer implements Acceptor, ConnectionHandler {
        @Override
        public String findPassword(String username) {
            return CREDENTIALS.password();
        }

        @Override
        public ConnectionHandler accept(Connection connection, String username) {
            return this;
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            connection.appendFrames(frame.getBuffer(), frame.getOffset(), frame.getLength());
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {}
    }

    private static final class Client implements ConnectionHandler {
        private final ByteArrayOutputStream payloads = new ByteArrayOutputStream();
        private DisconnectReason closeReason;

        @Override
        public void onFrame(Connection connection, Frame frame) {
            ChallengeDecoder decoder = new ChallengeDecoder();
            byte[] payload = new byte[frame.getPayloadLength(decoder)];
            frame.getBuffer().getBytes(frame.getPayloadOffset(decoder), payload);
            payloads.writeBytes(payload);
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            closeReason = reason;
        }
    }
}
