package com.wakefield.wex.marketdata.mold;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.cluster.MoldChannelConfig;
import com.wakefield.wex.marketdata.itch.SoupClient;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.datagram.DatagramBuffer;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Answers each MoldUDP64 request with one packet. A request cannot be authenticated, so only configured hosts get an
 * answer. Messages that the channel's window lacks come from a replay: a login at a publisher for that reader alone.
 */
final class MoldRequestServer {
    /** Bounds the time that a flood takes from each iteration of the event loop. */
    private static final int MAX_READS_PER_POLL = 64;

    /** Each takes one of a publisher's reader slots. */
    private static final int MAX_REPLAY_COUNT = 4;

    private static final int READ_AHEAD_PAGE_COUNT = 64;

    /** A page is at least half full, so the batch that ends the read-ahead cannot evict the requested page. */
    private static final int REPLAY_PAGE_COUNT =
            READ_AHEAD_PAGE_COUNT + 2 * (SoupClient.MAX_BATCH_LENGTH / MessageWindow.PAGE_LENGTH + 1);

    private static final long REPLAY_IDLE_TIMEOUT_NS = SECONDS.toNanos(2);

    private final EventLoop loop;
    private final Set<String> allowedHosts;
    private final MessageWindow liveWindow;
    private final Upstream upstream;
    private final DatagramSocket socket;
    private final ByteBuffer packet = ByteBuffer.allocateDirect(DatagramBuffer.MAX_LENGTH);
    private final Map<SocketAddress, Replay> replaysByReader = new HashMap<>();

    /** Where replays come from. */
    @FunctionalInterface
    interface Upstream {
        /** Returns null if the channel's account does not exist. */
        @Nullable
        SoupClient tryLogIn(String session, long sequence, SoupClient.Listener listener);
    }

    private record Request(SocketAddress reader, String session, long sequence, int maxCount) {}

    MoldRequestServer(
            EventLoop loop, String host, MoldChannelConfig config, MessageWindow liveWindow, Upstream upstream) {
        this.loop = loop;
        this.allowedHosts = config.listReaderHosts();
        this.liveWindow = liveWindow;
        this.upstream = upstream;
        this.socket = loop.getNetwork().bindDatagramSocket(new Endpoint(host, config.requestPort()));
        socket.setReadHandler(this::readRequests);
        socket.setReadEnabled(true);
    }

    private void readRequests() {
        loop.refreshTime();
        for (int readCount = 0; readCount < MAX_READS_PER_POLL; readCount++) {
            SocketAddress source = socket.receive(packet.clear());
            if (source == null) {
                return;
            }
            if (packet.flip().remaining() == MessageWindow.HEADER_LENGTH
                    && source instanceof InetSocketAddress address
                    && allowedHosts.contains(address.getHostString())) {
                byte[] session = new byte[MessageWindow.SESSION_LENGTH];
                packet.get(session);
                onRequest(new Request(
                        source,
                        new String(session, US_ASCII),
                        packet.getLong(),
                        Short.toUnsignedInt(packet.getShort())));
            }
        }
    }

    private void onRequest(Request request) {
        if (liveWindow.covers(request.session(), request.sequence())) {
            tryAnswerRequest(liveWindow, request);
            return;
        }
        Replay replay = replaysByReader.get(request.reader());
        if (replay != null && replay.isReplacedBy(request)) {
            replay.close();
            replay = null;
        }
        if (replay == null && request.sequence() > 0 && canStartReplay(request.session())) {
            replay = new Replay(request);
            replaysByReader.put(request.reader(), replay);
        }
        if (replay != null) {
            replay.onRequest(request);
        }
    }

    /** Readers can repeat an obsolete name without end, so only one replay at a time tries an unknown one. */
    private boolean canStartReplay(String session) {
        return replaysByReader.size() < MAX_REPLAY_COUNT
                && (isKnownSession(session)
                        || replaysByReader.values().stream().allMatch(replay -> isKnownSession(replay.firstSession)));
    }

    private boolean isKnownSession(String session) {
        return liveWindow.getSession().equals(session)
                || replaysByReader.values().stream()
                        .anyMatch(replay -> replay.window.getSession().equals(session));
    }

    private boolean tryAnswerRequest(MessageWindow window, Request request) {
        boolean isAvailable = window.covers(request.session(), request.sequence())
                && request.sequence() < window.getNextSequence() + (window.hasEnded() ? 1 : 0);
        if (isAvailable) {
            window.writePacket(packet, request.sequence(), request.maxCount());
            socket.send(packet, request.reader());
        }
        return isAvailable;
    }

    /** Reads a little ahead of one reader's requests. It ends once it cannot answer them, or they stop. */
    private final class Replay implements SoupClient.Listener {
        private final MessageWindow window = new MessageWindow(REPLAY_PAGE_COUNT);
        private final @Nullable SoupClient client;
        private final Timer idleTimer = loop.createTimer(this::close);
        private final String firstSession;
        private Request lastRequest;
        private boolean isAnswered;

        Replay(Request firstRequest) {
            firstSession = firstRequest.session();
            lastRequest = firstRequest;
            client = upstream.tryLogIn(firstRequest.session(), firstRequest.sequence(), this);
            idleTimer.schedule(REPLAY_IDLE_TIMEOUT_NS);
        }

        @Override
        public void onLogin(String session, long nextSequence) {
            window.continueAt(session, nextSequence);
        }

        @Override
        public void onMessage(ByteBuffer input, int offset, int length) {
            window.appendMessage(input, offset, length);
        }

        @Override
        public void onBatchEnd() {
            if (!isAnswered && tryAnswerRequest(window, lastRequest)) {
                isAnswered = true;
                idleTimer.schedule(REPLAY_IDLE_TIMEOUT_NS);
            }
            if (client != null) {
                client.setReadEnabled(!client.isLoggedIn()
                        || (window.covers(lastRequest.session(), lastRequest.sequence())
                                && window.countPagesAfter(lastRequest.sequence()) < READ_AHEAD_PAGE_COUNT));
            }
        }

        @Override
        public void onEndOfSession() {
            window.endSession();
        }

        /** The stored messages stay available, and the timeout delays the next login. */
        @Override
        public void onClose(String cause) {}

        private void onRequest(Request request) {
            lastRequest = request;
            isAnswered = false;
            onBatchEnd();
        }

        private boolean isReplacedBy(Request request) {
            return window.getSession().equals(request.session())
                    ? !window.covers(request.session(), request.sequence())
                    : !firstSession.equals(request.session()) && isKnownSession(request.session());
        }

        private void close() {
            idleTimer.dispose();
            replaysByReader.remove(lastRequest.reader());
            if (client != null) {
                client.close("the replay is idle");
            }
        }
    }
}
