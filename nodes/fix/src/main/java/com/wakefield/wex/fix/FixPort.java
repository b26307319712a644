package com.wakefield.wex.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.fix.connection.SocketProxy;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.ConnectProbe;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's FIX port. The primary serves its connections. Another node proxies them to the primary, TLS included, so an
 * initiator gets a session from the first node that it reaches. During an election new connections wait.
 */
final class FixPort {
    private static final Logger LOG = LoggerFactory.getLogger(FixPort.class);
    private static final long WAITING_POLL_INTERVAL_NS = MILLISECONDS.toNanos(5);
    private static final long PROXY_POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** A node that has known no primary for this long may be cut off, so its members must try another. */
    private static final long PRIMARY_TIMEOUT_NS = SECONDS.toNanos(1);

    /** Where connections go at the moment. */
    interface Route {
        boolean isPrimary();

        /** Requires {@link #isPrimary}. */
        void serveConnection(Socket socket, ArrivalEstimator arrivalEstimator);

        /** Returns the FIX endpoint of the primary, if that is another node and it responds. */
        Optional<Endpoint> findPrimaryEndpoint();
    }

    private final EventLoop loop;
    private final Endpoint endpoint;
    private final Route route;
    private final Timer pollTimer;
    private final ArrayDeque<WaitingSocket> waitingSockets = new ArrayDeque<>();
    private final List<SocketProxy> proxies = new ArrayList<>();
    private Network.@Nullable Listener listener;
    private @Nullable Endpoint primaryEndpoint;
    private long primarySeenNs;

    /** From the start of a proxy until the primary's port has answered a probe. */
    private @Nullable ConnectProbe primaryProbe;

    private long probeStartNs;

    /** Reads nothing, so the member's first bytes stay in the socket for the next handler. */
    private record WaitingSocket(Socket socket, ArrivalEstimator arrivalEstimator, long deadlineNs)
            implements Socket.Handler {
        void enableReading() {
            socket.setInterest(true, false);
            arrivalEstimator.onReadEnabled(socket);
        }

        @Override
        public void onReadable() {}

        @Override
        public void onWritable() {}
    }

    FixPort(EventLoop loop, Endpoint endpoint, Route route) {
        this.loop = loop;
        this.endpoint = endpoint;
        this.route = route;
        this.pollTimer = loop.createTimer(this::poll);
        this.listener = loop.getNetwork().listen(endpoint, this::accept);
    }

    int getProxyCount() {
        return proxies.size();
    }

    /** Stops listening, and closes the proxied and the waiting connections. */
    void close() {
        pollTimer.cancel();
        stopListening();
        closeProxies();
        waitingSockets.forEach(waiting -> waiting.socket().close());
        waitingSockets.clear();
    }

    void closeProxies() {
        proxies.forEach(SocketProxy::close);
        proxies.clear();
        stopProbe();
    }

    /** QuickFIX/J returns to its first host after each successful connect, so only a refusal makes it try the next. */
    private void stopListening() {
        if (listener != null) {
            listener.close();
            listener = null;
        }
    }

    private void accept(Socket socket) {
        WaitingSocket waiting =
                new WaitingSocket(socket, new ArrivalEstimator(loop), loop.getNowNs() + PRIMARY_TIMEOUT_NS);
        socket.setHandler(waiting);
        socket.setInterest(false, false);
        waiting.arrivalEstimator().onReadDisabled();
        waitingSockets.add(waiting);
        pollTimer.schedule(0);
    }

    private void poll() {
        long nowNs = loop.getNowNs();
        Optional<Endpoint> primary = route.findPrimaryEndpoint();
        if (primary.map(found -> !found.equals(primaryEndpoint)).orElse(nowNs - primarySeenNs > PRIMARY_TIMEOUT_NS)) {
            closeProxies();
        }
        if (primary.isPresent()) {
            primaryEndpoint = primary.get();
            primarySeenNs = nowNs;
        }
        proxies.removeIf(SocketProxy::isClosed);
        while (!waitingSockets.isEmpty() && tryDispatch(waitingSockets.peek(), primary)) {
            waitingSockets.remove();
        }
        if (!pollPrimaryPort()) {
            stopListening();
        } else if (listener == null && (route.isPrimary() || primary.isPresent())) {
            listener = loop.getNetwork().listen(endpoint, this::accept);
        }
        if (listener == null || !waitingSockets.isEmpty() || primaryProbe != null) {
            pollTimer.schedule(WAITING_POLL_INTERVAL_NS);
        } else if (!proxies.isEmpty()) {
            pollTimer.schedule(PROXY_POLL_INTERVAL_NS);
        }
    }

    /** Returns false while the primary's port is unreachable. The replication link can work nevertheless. */
    private boolean pollPrimaryPort() {
        if (primaryProbe == null || primaryProbe.getResult() == ConnectProbe.Result.ACCEPTED) {
            stopProbe();
            return true;
        }
        primaryProbe.poll();
        boolean hasTimedOut = loop.getNowNs() - probeStartNs > PRIMARY_TIMEOUT_NS;
        if (hasTimedOut && listener != null) {
            LOG.warn("closing the FIX port until the primary's at {} responds", primaryEndpoint);
        }
        return !hasTimedOut;
    }

    private void stopProbe() {
        if (primaryProbe != null) {
            primaryProbe.close();
            primaryProbe = null;
        }
    }

    private boolean tryDispatch(WaitingSocket waiting, Optional<Endpoint> primary) {
        Socket socket = waiting.socket();
        if (route.isPrimary()) {
            waiting.enableReading();
            route.serveConnection(socket, waiting.arrivalEstimator());
        } else if (primary.isPresent() && !loop.getNetwork().tryReserveDescriptor()) {
            LOG.warn("refused a FIX connection: the open file limit (ulimit -n) allows no further link to the primary");
            socket.close();
        } else if (primary.isPresent()) {
            waiting.enableReading();
            proxies.add(new SocketProxy(loop, socket, waiting.arrivalEstimator(), primary.get()));
            if (primaryProbe == null) {
                primaryProbe = SocketProxy.createProbe(loop, primary.get());
                probeStartNs = loop.getNowNs();
            }
        } else if (loop.getNowNs() >= waiting.deadlineNs()) {
            socket.close();
            stopListening();
        } else {
            return false;
        }
        return true;
    }
}
