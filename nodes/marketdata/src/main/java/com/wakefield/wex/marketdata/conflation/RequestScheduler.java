package com.wakefield.wex.marketdata.conflation;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Applies the subscription requests of a node's sessions at a bounded rate, in round robin among the accounts and among
 * the sessions of each. A step adds or removes one subscription, so a request for all symbols takes thousands.
 */
final class RequestScheduler {
    private static final int ROUND_ROBIN_QUANTUM = 16;
    private static final int MAX_STEPS_PER_ITERATION = 1024;

    /** Several times the cost of a step, so that a flood of requests leaves most of the event loop to the updates. */
    private static final long STEP_INTERVAL_NS = 1_000;

    private final EventLoop loop;
    private final Timer timer;

    /** The sessions that have requests, by account. Both levels are in the order of their next turn. */
    private final Map<String, Queue<SubscriptionRequests>> sessionsByUsername = new LinkedHashMap<>();

    private long earliestRunNs = Long.MIN_VALUE;

    RequestScheduler(EventLoop loop) {
        this.loop = loop;
        this.timer = loop.createTimer(this::runSteps);
    }

    /** Runs the steps of {@code session} until it has none left. It must not be scheduled already. */
    void addSession(String username, SubscriptionRequests session) {
        sessionsByUsername.computeIfAbsent(username, key -> new ArrayDeque<>()).add(session);
        if (!timer.isScheduled()) {
            scheduleRun();
        }
    }

    private void scheduleRun() {
        timer.schedule(Math.max(earliestRunNs, loop.getNowNs()) - loop.getNowNs());
    }

    private void runSteps() {
        int stepCount = 0;
        while (stepCount < MAX_STEPS_PER_ITERATION && !sessionsByUsername.isEmpty()) {
            String username = sessionsByUsername.keySet().iterator().next();
            Queue<SubscriptionRequests> sessions = requireNonNull(sessionsByUsername.remove(username));
            SubscriptionRequests session = sessions.remove();
            stepCount += session.runSteps(ROUND_ROBIN_QUANTUM);
            if (session.isScheduled()) {
                sessions.add(session);
            }
            if (!sessions.isEmpty()) {
                sessionsByUsername.put(username, sessions);
            }
        }
        earliestRunNs = loop.getNowNs() + stepCount * STEP_INTERVAL_NS;
        if (!sessionsByUsername.isEmpty()) {
            scheduleRun();
        }
    }
}
