package com.wakefield.wex.transport.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ChallengeEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Input that reaches an empty socket is not dated from earlier input. Simulated sockets never report being empty. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArrivalTimeTest {
    private static final Credentials CREDENTIALS = new Credentials("user", "secret");
    private static final ConnectionOptions OPTIONS =
            new ConnectionOptions(64 * 1024, 1 << 20, SECONDS.toNanos(600), SECONDS.toNanos(600));

    @AutoClose
    private final EventLoop loop = new EventLoop(new SystemPlatform());

    private final SlowServer server = new SlowServer();
    private final Connection client = loop.connect(
            loop.listen(new Endpoint("127.0.0.1", 0), OPTIONS, server).getEndpoint(),
            OPTIONS,
            CREDENTIALS,
            new SlowServer());

    @Test
    void shouldForgetAReadThatFilledItsBufferAndEmptiedTheSocket() {
        loop.runUntil(client::isOpen, 0);
        sendFrame(4_096);

        assertNextFrameIsNew();
    }

    @Test
    void shouldForgetAPeriodWithoutReadsInWhichNothingArrived() {
        loop.runUntil(client::isOpen, 0);
        server.connections.get(0).setReadEnabled(false);
        loop.runOnce(0);
        server.connections.get(0).setReadEnabled(true);

        assertNextFrameIsNew();
    }

    private void assertNextFrameIsNew() {
        long idleStartNs = loop.refreshTime();
        for (int count = 0; count < 3; count++) {
            loop.runOnce(MILLISECONDS.toNanos(1));
        }

        sendFrame(100);

        assertThat(server.lastArrivalNs).isGreaterThan(idleStartNs);
    }

    private void sendFrame(int length) {
        int frameCount = server.frameCount;
        client.append(new ChallengeEncoder(), length - Frame.HEADER_LENGTH - ChallengeEncoder.BLOCK_LENGTH);
        loop.runUntil(() -> server.frameCount > frameCount, 0);
    }

    /** Takes longer for each frame than the time slice of the read quota. */
    private final class SlowServer implements Acceptor, ConnectionHandler {
        private final List<Connection> connections = new ArrayList<>();
        private int frameCount;
        private long lastArrivalNs;

        @Override
        public String findPassword(String username) {
            return CREDENTIALS.password();
        }

        @Override
        public ConnectionHandler accept(Connection connection, String username) {
            connection.enableReadQuota();
            connections.add(connection);
            return this;
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            frameCount++;
            lastArrivalNs = connection.getArrivalNs();
            loop.getClock().sleepUntil(loop.getNowNs() + MILLISECONDS.toNanos(1));
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {}
    }
}
