package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Starts the rounds of a node's sessions. Sessions with the same interval are spread evenly over it, so that each one's
 * books are sent right after they are read, and those of one phase share a timer. No timer runs while no book changes.
 */
final class RoundScheduler {
    private static final int MIN_PHASE_SPACING_MS = 2;
    private static final int MAX_PHASE_COUNT = 256;

    /** The node counts as behind for this long after rounds have queued up, so that it has slack for the next delay. */
    private static final long BEHIND_HOLD_NS = MILLISECONDS.toNanos(500);

    /** The work of one iteration, in subscriptions. A group with more takes turns with the other due groups. */
    private static final int MAX_COST_PER_ITERATION = 16 * 1024;

    /** A session's write costs about as much as this many subscriptions. */
    private static final int SESSION_COST = 16;

    private final EventLoop loop;
    private final Map<Schedule, Group> groups = new HashMap<>();
    private final ArrayDeque<Group> idleGroups = new ArrayDeque<>();
    private final ArrayDeque<Group> dueGroups = new ArrayDeque<>();
    private final Timer roundTimer;
    private long addedSessionCount;
    private long behindUntilNs = Long.MIN_VALUE;

    private record Schedule(int intervalMs, long phaseMs) {}

    RoundScheduler(EventLoop loop) {
        this.loop = loop;
        this.roundTimer = loop.createTimer(this::runNextRound);
    }

    Group addSession(SubscriberSession session, int intervalMs) {
        int phaseCount = Math.max(1, Math.min(MAX_PHASE_COUNT, intervalMs / MIN_PHASE_SPACING_MS));
        long phaseMs = addedSessionCount++ % phaseCount * intervalMs / phaseCount;
        Group group = groups.computeIfAbsent(new Schedule(intervalMs, phaseMs), Group::new);
        group.sessions.add(session);
        group.restartUnfinishedRound();
        return group;
    }

    /** Ensures that every session has another round. */
    void scheduleRounds() {
        while (!idleGroups.isEmpty()) {
            idleGroups.remove().scheduleRound();
        }
    }

    boolean isBehind() {
        return loop.getNowNs() < behindUntilNs;
    }

    /** Runs one group per event loop iteration, so that a node that is behind still reads new books in between. */
    private void runNextRound() {
        if (!dueGroups.isEmpty()) {
            dueGroups.remove().runRound();
            roundTimer.schedule(0);
        }
    }

    /** The sessions of one interval and phase. */
    final class Group {
        private final Schedule schedule;
        private final List<SubscriberSession> sessions = new ArrayList<>();
        private final Timer timer = loop.createTimer(this::onDue);
        private int remainingSessionCount;
        private int nextSessionIndex;
        private boolean hasNewRound;

        @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
        private long loadedSum;

        private Group(Schedule schedule) {
            this.schedule = schedule;
            idleGroups.add(this);
        }

        void removeSession(SubscriberSession session) {
            sessions.remove(session);
            restartUnfinishedRound();
            if (sessions.isEmpty()) {
                timer.cancel();
                groups.remove(schedule);
                idleGroups.remove(this);
                dueGroups.remove(this);
            }
        }

        /** Returns whether the round is waiting behind those of other groups. */
        boolean isOverdue() {
            return remainingSessionCount > 0;
        }

        // After sessions were added or removed, the remaining count no longer covers all unvisited ones.
        private void restartUnfinishedRound() {
            remainingSessionCount = isOverdue() ? sessions.size() : 0;
        }

        private void scheduleRound() {
            long intervalNs = Math.max(1, MILLISECONDS.toNanos(schedule.intervalMs()));
            timer.schedule(
                    intervalNs - Math.floorMod(loop.getNowNs() - MILLISECONDS.toNanos(schedule.phaseMs()), intervalNs));
        }

        private void onDue() {
            if (!dueGroups.isEmpty()) {
                behindUntilNs = loop.getNowNs() + BEHIND_HOLD_NS;
            }
            if (!isOverdue()) {
                dueGroups.add(this);
            }
            remainingSessionCount = sessions.size();
            hasNewRound = true;
            if (!roundTimer.isScheduled()) {
                runNextRound();
            }
        }

        private void runRound() {
            if (hasNewRound) {
                hasNewRound = false;
                idleGroups.add(this);
            }
            int count = 0;
            for (int cost = 0; count < remainingSessionCount && cost < MAX_COST_PER_ITERATION; count++) {
                SubscriberSession session = sessions.get((nextSessionIndex + count) % sessions.size());
                loadedSum += session.loadState();
                cost += SESSION_COST + session.getSubscriptionCount();
            }
            // A connection whose write fails closes its session later, from the event loop.
            for (; count > 0; count--, remainingSessionCount--) {
                nextSessionIndex %= sessions.size();
                sessions.get(nextSessionIndex++).onRoundDue();
            }
            if (isOverdue()) {
                dueGroups.add(this);
            }
        }
    }
}
