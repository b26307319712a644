package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DatagramOfferDecoder;
import com.wakefield.wex.protocol.codec.OpenDatagramsEncoder;
import com.wakefield.wex.protocol.codec.StartDatagramsEncoder;
import com.wakefield.wex.protocol.codec.StopDatagramsEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Moves the updates of one connection to datagrams, and back when those fail. The connection carries them meanwhile, so
 * a failed attempt delays no book. See docs/feed-datagrams.md.
 */
final class DatagramNegotiator {
    /** More books take several datagrams per interval, which cost a relay more than one TCP write. */
    static final int MAX_BOOK_COUNT = 100;

    private static final long MIN_RETRY_DELAY_NS = SECONDS.toNanos(1);
    private static final long MAX_RETRY_DELAY_NS = MINUTES.toNanos(2);

    private enum State {
        IDLE,
        AWAITING_OFFER,
        AWAITING_CHALLENGE,
        AWAITING_START,
        STARTED
    }

    private final EventLoop loop;
    private final FeedOptions options;
    private final Connection connection;
    private final Endpoint server;
    private final DatagramReceiver.Handler handler;
    private final Timer timer;
    private final byte[] clientNonce = new byte[OpenDatagramsEncoder.clientNonceLength()];
    private State state = State.IDLE;
    private @Nullable DatagramReceiver receiver;
    private long retryDelayNs = MIN_RETRY_DELAY_NS;

    /** Starts the first attempt. {@code connection} must have sent {@code OpenFeed}. */
    DatagramNegotiator(
            EventLoop loop,
            FeedOptions options,
            Connection connection,
            Endpoint server,
            DatagramReceiver.Handler handler) {
        this.loop = loop;
        this.options = options;
        this.connection = connection;
        this.server = server;
        this.handler = handler;
        this.timer = loop.createTimer(this::onTimer);
        startAttempt();
    }

    /** Returns the receiver while the updates come as datagrams, and otherwise null. */
    @Nullable
    DatagramReceiver findReceiver() {
        return state == State.STARTED ? receiver : null;
    }

    void onOffer(Frame frame) {
        DatagramOfferDecoder offer = frame.decode(new DatagramOfferDecoder());
        if (state != State.AWAITING_OFFER) {
            return;
        }
        state = State.AWAITING_CHALLENGE;
        try {
            DatagramSocket socket =
                    loop.getNetwork().connectDatagramSocket(loop.getRedirects().resolveEndpoint(server));
            receiver = new DatagramReceiver(loop, options, this, handler, connection, socket, offer, clientNonce);
            timer.schedule(options.failover().silenceTimeoutNs());
        } catch (UncheckedIOException e) {
            stopDatagrams();
        }
    }

    void onChallenge(long token) {
        timer.cancel();
        state = State.AWAITING_START;
        connection.append(new StartDatagramsEncoder()).token(token);
    }

    void onStarted() {
        if (state == State.AWAITING_START && receiver != null) {
            state = State.STARTED;
            connection.setHeartbeatIntervalNs(FeedConnector.drawIdleHeartbeatIntervalNs(loop));
            receiver.start();
        }
    }

    /** Returns the updates to the connection, and tries datagrams again after a delay that doubles. */
    void stopDatagrams() {
        if (state == State.IDLE) {
            return;
        }
        if (state == State.AWAITING_START || state == State.STARTED) {
            connection.append(new StopDatagramsEncoder());
        }
        closeReceiver();
        timer.schedule(retryDelayNs + loop.getRandom().nextLong(retryDelayNs));
        retryDelayNs = Math.min(2 * retryDelayNs, MAX_RETRY_DELAY_NS);
    }

    /** Like {@link #stopDatagrams}, without another attempt, which would not notice the cause. */
    void abandonDatagrams() {
        stopDatagrams();
        timer.cancel();
    }

    void close() {
        timer.dispose();
        closeReceiver();
    }

    private void closeReceiver() {
        state = State.IDLE;
        if (receiver != null) {
            receiver.close();
            receiver = null;
        }
    }

    private void onTimer() {
        if (state == State.IDLE) {
            startAttempt();
        } else if (receiver == null || !receiver.tryReadChallenge()) {
            stopDatagrams();
        }
    }

    private void startAttempt() {
        if (handler.getBookCount() > MAX_BOOK_COUNT) {
            timer.schedule(MAX_RETRY_DELAY_NS);
            return;
        }
        state = State.AWAITING_OFFER;
        loop.getRandom().nextBytes(clientNonce);
        connection.append(new OpenDatagramsEncoder()).putClientNonce(clientNonce, 0, clientNonce.length);
    }
}
