package com.wakefield.wex.transport.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.FatalException;
import com.wakefield.wex.transport.Socket;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NioNetworkTest {
    private static final byte ECHO = 0;
    private static final byte THROW = 1;
    private static final byte THROW_FATAL = 2;

    /** Each lookup of a name blocks until it gets a permit. */
    private final Semaphore lookupPermits = new Semaphore(0);

    private final NioNetwork network = new NioNetwork(new HostResolver(this::findAddress));

    /** Never runs: the tests poll {@link #network} themselves, and the peers flush their own output. */
    private final EventLoop loop = new EventLoop(new SystemPlatform());

    private final List<Peer> serverPeers = new ArrayList<>();
    private final Endpoint server = network.listen(
                    new Endpoint("127.0.0.1", 0), socket -> serverPeers.add(new Peer(socket, true)))
            .getEndpoint();

    @AfterEach
    void closeNetwork() {
        lookupPermits.release(10);
        loop.close();
        network.close();
    }

    @Test
    void shouldServeOtherConnectionsWhileALookupBlocks() {
        Peer waiting = connect("slow-host", ECHO);
        Peer other = connect(server.host(), ECHO);

        pollUntil(() -> other.hasReply);
        assertThat(waiting.socket.isConnecting()).isTrue();

        lookupPermits.release();
        pollUntil(() -> waiting.hasReply);
    }

    @Test
    void shouldNotReadASocketThatTheDispatchListenerHasClosed() {
        Peer peer = connect(server.host(), ECHO);
        pollUntil(() -> peer.hasReply);
        peer.hasReply = false;

        network.setDispatchListener(() -> serverPeers.get(0).connection.close());
        peer.sendByte(ECHO);
        pollUntil(peer.connection::isClosed);

        assertThat(peer.hasReply).isFalse();
    }

    @Test
    void shouldReconnectToTheLastAddressWhileTheNameServerIsSilent() {
        lookupPermits.release();
        Peer first = connect("slow-host", ECHO);
        pollUntil(() -> first.hasReply);

        Peer second = connect("slow-host", ECHO);
        pollUntil(() -> second.hasReply);

        assertThat(serverPeers).hasSize(2);
    }

    @Test
    void shouldFailAConnectionToAnUnknownHost() {
        Peer peer = connect("unknown-host", ECHO);

        lookupPermits.release();
        pollUntil(peer.connection::isClosed);

        assertThat(serverPeers).isEmpty();
    }

    @Test
    void shouldNotConnectASocketThatWasClosedDuringItsLookup() {
        connect("slow-host", ECHO).connection.close();
        Peer later = connect("slow-host", ECHO);

        lookupPermits.release();
        pollUntil(() -> later.hasReply);

        assertThat(serverPeers).hasSize(1);
    }

    @Test
    void shouldCloseOnlyTheConnectionWhoseHandlerThrows() {
        Peer failing = connect(server.host(), THROW);
        pollUntil(failing.connection::isClosed);

        Peer other = connect(server.host(), ECHO);
        pollUntil(() -> other.hasReply);

        assertThat(serverPeers).extracting(peer -> peer.closeCount).containsExactly(1, 0);
    }

    @Test
    void shouldPropagateAFatalException() {
        connect(server.host(), THROW_FATAL);

        assertThatThrownBy(() -> pollUntil(() -> false)).isInstanceOf(FatalException.class);
    }

    @Test
    void shouldPropagateEveryExceptionOfASocketThatAsksForIt() {
        Peer client = connect(server.host(), ECHO);
        pollUntil(() -> client.hasReply);
        serverPeers.get(0).socket.propagateExceptions();

        client.sendByte(THROW);

        assertThatThrownBy(() -> pollUntil(() -> false)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void shouldWakeUpAtEachDeadlineThatIsEarlierThanACanceledOne() throws InterruptedException {
        Semaphore wakeUps = new Semaphore(0);
        try (WakeUpTimer timer = new WakeUpTimer(wakeUps::release)) {
            for (int count = 0; count < 200; count++) {
                timer.schedule(SECONDS.toNanos(600));
                LockSupport.parkNanos(count * 1_000L);
                timer.cancel();
                timer.schedule(100_000);

                assertThat(wakeUps.tryAcquire(30, SECONDS)).isTrue();
                timer.cancel();
            }
            assertThat(wakeUps.availablePermits()).isZero();
        }
    }

    @Test
    void shouldRecognizeLoopbackAtBothEnds() {
        List<Socket> accepted = new ArrayList<>();
        Socket client = network.connect(
                network.listen(new Endpoint("127.0.0.1", 0), accepted::add).getEndpoint());

        pollUntil(() -> !accepted.isEmpty() && !client.isConnecting());

        assertThat(client.isLoopback()).isTrue();
        assertThat(accepted.get(0).isLoopback()).isTrue();
    }

    @Test
    void shouldWakeUpAtEachScheduledDeadline() {
        Semaphore wakeUps = new Semaphore(0);
        try (WakeUpTimer timer = new WakeUpTimer(wakeUps::release)) {
            for (int count = 0; count < 100; count++) {
                long startNs = System.nanoTime();
                timer.schedule(250_000);
                wakeUps.acquireUninterruptibly();
                timer.cancel();

                assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(250_000);
            }
        }
    }

    private InetAddress findAddress(String host) throws UnknownHostException {
        if (host.endsWith("-host")) {
            lookupPermits.acquireUninterruptibly();
        }
        if (host.equals("unknown-host")) {
            throw new UnknownHostException(host);
        }
        return InetAddress.getLoopbackAddress();
    }

    private Peer connect(String host, byte command) {
        Peer peer = new Peer(network.connect(new Endpoint(host, server.port())), false);
        peer.sendByte(command);
        return peer;
    }

    private void pollUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            network.poll(1_500_000);
        }
    }

    private final class Peer implements ByteConnection.Handler {
        private final Socket socket;
        private final ByteConnection connection;
        private final boolean isServer;
        private boolean hasReply;
        private int closeCount;

        Peer(Socket socket, boolean isServer) {
            this.socket = socket;
            this.connection = new ByteConnection(loop, socket, this);
            this.isServer = isServer;
        }

        void sendByte(byte value) {
            connection.appendBytes(ByteBuffer.wrap(new byte[] {value}));
            connection.flush();
        }

        @Override
        public void onInput(ByteBuffer input) {
            byte command = input.get();
            hasReply = true;
            if (command == THROW) {
                throw new IllegalStateException("a defect of the handler");
            }
            if (command == THROW_FATAL) {
                throw new FatalException("a broken invariant");
            }
            if (isServer) {
                sendByte(ECHO);
            }
        }

        @Override
        public void onClose() {
            closeCount++;
        }
    }
}
