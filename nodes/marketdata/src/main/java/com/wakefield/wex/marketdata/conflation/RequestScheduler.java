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
 * the sessions of each. A step adds or removes one subscription, so a request for all symbols takes thousands. A task
 * can cost more than a turn, and its account then skips turns for the excess (deficit round robin).
 */
final class RequestScheduler {
    private static final int ROUND_ROBIN_QUANTUM = 16;
    private static final int MAX_STEPS_PER_ITERATION = 1024;

    /** Several times the cost of a step, so that a flood of requests leaves most of the event loop to the updates. */
    private static final long STEP_INTERVAL_NS = 1_000;

    private final EventLoop loop;
    private final Timer timer;

    /** The accounts that have requests or excess steps, in the order of their next turn. */
    private final Map<String, AccountQueue> queuesByUsername = new LinkedHashMap<>();

    private long earliestRunNs = Long.MIN_VALUE;

    RequestScheduler(EventLoop loop) {
        this.loop = loop;
        this.timer = loop.createTimer(this::runSteps);
    }

    /** Runs the steps of {@code session} until it has none left. It must not be scheduled already. */
    void addSession(String username, SubscriptionRequests session) {
        queuesByUsername
                .computeIfAbsent(username, key -> new AccountQueue())
                .sessions
                .add(session);
        if (!timer.isScheduled()) {
            scheduleRun();
        }
    }

    private void scheduleRun() {
        timer.schedule(Math.max(earliestRunNs, loop.getNowNs()) - loop.getNowNs());
    }

    private void runSteps() {
        int stepCount = 0;
        while (stepCount < MAX_STEPS_PER_ITERATION && !queuesByUsername.isEmpty()) {
            String username = queuesByUsername.keySet().iterator().next();
            AccountQueue queue = requireNonNull(queuesByUsername.get(username));
            stepCount += queue.runTurn();
            queuesByUsername.remove(username);
            if (!queue.sessions.isEmpty() || queue.excessStepCount > 0) {
                queuesByUsername.put(username, queue);
            }
        }
        earliestRunNs = loop.getNowNs() + stepCount * STEP_INTERVAL_NS;
        if (!queuesByUsername.isEmpty()) {
            scheduleRun();
        }
    }

    private static final class AccountQueue {
        /** The sessions that have requests, in the order of their next turn. */
        private final Queue<SubscriptionRequests> sessions = new ArrayDeque<>();

        private int excessStepCount;

        /** Returns the number of steps that have run, which is 0 in a skipped turn. */
        int runTurn() {
            int stepCount = 0;
            if (excessStepCount < ROUND_ROBIN_QUANTUM && !sessions.isEmpty()) {
                SubscriptionRequests session = sessions.remove();
                stepCount = session.runSteps(ROUND_ROBIN_QUANTUM);
                if (session.isScheduled()) {
                    sessions.add(session);
                }
            }
            excessStepCount = Math.max(0, excessStepCount + stepCount - ROUND_ROBIN_QUANTUM);
            return stepCount;
        }
    }
}
