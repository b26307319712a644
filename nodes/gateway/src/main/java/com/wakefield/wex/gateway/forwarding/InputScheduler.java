package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayDeque;

/** Serves, in round-robin order, the sessions whose inputs wait for one partition, and expires their orders. */
final class InputScheduler {
    private static final int ROUND_ROBIN_QUANTUM = 16;

    private static final long EXPIRY_INTERVAL_NS = MICROSECONDS.toNanos(250);

    private final InputForwarder forwarder;
    private final ArrayDeque<SessionRoute> waitingRoutes = new ArrayDeque<>();
    private final Timer expiryTimer;

    InputScheduler(EventLoop loop, InputForwarder forwarder) {
        this.forwarder = forwarder;
        this.expiryTimer = loop.createTimer(this::expireOrders);
    }

    /** Serves {@code route} until it holds nothing more. */
    void addWaitingRoute(SessionRoute route) {
        waitingRoutes.add(route);
        if (!expiryTimer.isScheduled()) {
            expiryTimer.schedule(EXPIRY_INTERVAL_NS);
        }
    }

    boolean hasOverdueCancel() {
        return waitingRoutes.stream().anyMatch(SessionRoute::hasOverdueCancel);
    }

    /** Uses all available credit for pending inputs. Afterwards, any remaining credit is free for new ones. */
    void forwardPendingInputs() {
        int idleRouteCount = 0;
        while (idleRouteCount < waitingRoutes.size() && forwarder.hasCredit()) {
            SessionRoute route = waitingRoutes.remove();
            int forwardedCount = route.forwardPendingInputs(ROUND_ROBIN_QUANTUM);
            if (route.continueWaiting()) {
                waitingRoutes.add(route);
                idleRouteCount = forwardedCount == 0 ? idleRouteCount + 1 : 0;
            }
        }
    }

    private void expireOrders() {
        for (int remaining = waitingRoutes.size(); remaining > 0; remaining--) {
            SessionRoute route = waitingRoutes.remove();
            route.expireOrders();
            if (route.continueWaiting()) {
                waitingRoutes.add(route);
            }
        }
        forwardPendingInputs();
        if (!waitingRoutes.isEmpty()) {
            expiryTimer.schedule(EXPIRY_INTERVAL_NS);
        }
    }
}
