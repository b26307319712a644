package com.wakefield.wex.marketdata.conflation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Starts the rounds of a node's sessions. Sessions with the same interval are spread evenly over it, so that each one's
 * books are sent right after they are read, and those of one phase share a timer. No timer runs while no book changes.
 * The accounts that have rounds due take turns, so that none waits for all rounds of another.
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

    /** The step of {@link #getDelayMs}, so that ordinary jitter is not reported. */
    private static final int DELAY_RESOLUTION_MS = 50;

    private final EventLoop loop;
    private final Map<Schedule, Group> groups = new HashMap<>();
    private final ArrayDeque<Group> idleGroups = new ArrayDeque<>();

    /** Both levels are in the order of their next turn. */
    private final Map<String, Queue<AccountGroup>> dueGroupsByUsername = new LinkedHashMap<>();

    private final Timer roundTimer;
    private long addedSessionCount;
    private long behindUntilNs = Long.MIN_VALUE;
    private int delayMs;
    private long delayExpiryNs = Long.MIN_VALUE;

    private record Schedule(int intervalMs, long phaseMs) {}

    RoundScheduler(EventLoop loop) {
        this.loop = loop;
        this.roundTimer = loop.createTimer(this::runNextRounds);
    }

    AccountGroup addSession(SubscriberSession session, String username, int intervalMs) {
        int phaseCount = Math.max(1, Math.min(MAX_PHASE_COUNT, intervalMs / MIN_PHASE_SPACING_MS));
        long phaseMs = addedSessionCount++ % phaseCount * intervalMs / phaseCount;
        AccountGroup group = groups.computeIfAbsent(new Schedule(intervalMs, phaseMs), Group::new)
                .findOrAddAccount(username);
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

    /** Returns the longest that a round has recently waited behind others, which lengthens its interval. */
    int getDelayMs() {
        return loop.getNowNs() < delayExpiryNs ? delayMs : 0;
    }

    private void recordDelay(long delayNs) {
        int roundedDelayMs = (int) NANOSECONDS.toMillis(delayNs) / DELAY_RESOLUTION_MS * DELAY_RESOLUTION_MS;
        if (roundedDelayMs >= getDelayMs()) {
            delayMs = roundedDelayMs;
            delayExpiryNs = loop.getNowNs() + BEHIND_HOLD_NS;
        }
    }

    /** Bounds the work per event loop iteration, so that a node that is behind still reads new books in between. */
    private void runNextRounds() {
        if (dueGroupsByUsername.isEmpty()) {
            return;
        }
        int cost = 0;
        for (int turnCount = dueGroupsByUsername.size(); turnCount > 0 && cost < MAX_COST_PER_ITERATION; turnCount--) {
            String username = dueGroupsByUsername.keySet().iterator().next();
            Queue<AccountGroup> dueGroups = requireNonNull(dueGroupsByUsername.remove(username));
            AccountGroup group = dueGroups.remove();
            cost += group.runRound();
            if (group.isOverdue()) {
                dueGroups.add(group);
            }
            if (!dueGroups.isEmpty()) {
                dueGroupsByUsername.put(username, dueGroups);
            }
        }
        roundTimer.schedule(0);
    }

    /** The sessions of one interval and phase. */
    private final class Group {
        private final Schedule schedule;
        private final Map<String, AccountGroup> accountsByUsername = new LinkedHashMap<>();
        private final Timer timer = loop.createTimer(this::onDue);
        private boolean hasNewRound;
        private long timerDueNs;

        private Group(Schedule schedule) {
            this.schedule = schedule;
            idleGroups.add(this);
        }

        private AccountGroup findOrAddAccount(String username) {
            return accountsByUsername.computeIfAbsent(username, unused -> new AccountGroup(this, username));
        }

        private void removeAccount(String username) {
            accountsByUsername.remove(username);
            if (accountsByUsername.isEmpty()) {
                timer.cancel();
                groups.remove(schedule);
                idleGroups.remove(this);
            } else {
                onRoundStart();
            }
        }

        private void scheduleRound() {
            long intervalNs = Math.max(1, MILLISECONDS.toNanos(schedule.intervalMs()));
            long delayNs =
                    intervalNs - Math.floorMod(loop.getNowNs() - MILLISECONDS.toNanos(schedule.phaseMs()), intervalNs);
            timerDueNs = loop.getNowNs() + delayNs;
            timer.schedule(delayNs);
        }

        private void onDue() {
            if (!dueGroupsByUsername.isEmpty()) {
                behindUntilNs = loop.getNowNs() + BEHIND_HOLD_NS;
            }
            accountsByUsername.values().forEach(AccountGroup::onDue);
            hasNewRound = true;
            if (!roundTimer.isScheduled()) {
                runNextRounds();
            }
        }

        /** From now on, a change needs another round. */
        private void onRoundStart() {
            if (hasNewRound) {
                hasNewRound = false;
                idleGroups.add(this);
            }
        }
    }

    /** The sessions of one account in a group. */
    final class AccountGroup {
        private final Group group;
        private final String username;
        private final List<SubscriberSession> sessions = new ArrayList<>();
        private int remainingSessionCount;
        private int nextSessionIndex;
        private long dueNs;

        @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
        private long loadedSum;

        private AccountGroup(Group group, String username) {
            this.group = group;
            this.username = username;
        }

        void removeSession(SubscriberSession session) {
            sessions.remove(session);
            restartUnfinishedRound();
            if (sessions.isEmpty()) {
                group.removeAccount(username);
            }
        }

        /** Returns whether the round is waiting behind other rounds, or its timer behind the event loop's input. */
        boolean isLate() {
            return isOverdue() || (group.timer.isScheduled() && loop.getNowNs() > group.timerDueNs);
        }

        /** Returns whether the round is waiting behind those of other groups. */
        boolean isOverdue() {
            return remainingSessionCount > 0;
        }

        // After sessions were added or removed, the remaining count no longer covers all unvisited ones.
        private void restartUnfinishedRound() {
            remainingSessionCount = isOverdue() ? sessions.size() : 0;
        }

        private void onDue() {
            if (!isOverdue()) {
                dueNs = loop.getNowNs();
                dueGroupsByUsername
                        .computeIfAbsent(username, unused -> new ArrayDeque<>())
                        .add(this);
            }
            remainingSessionCount = sessions.size();
        }

        /** Continues the round, and returns the cost of that. */
        private int runRound() {
            if (sessions.isEmpty()) {
                return 0;
            }
            group.onRoundStart();
            recordDelay(loop.getNowNs() - dueNs);
            int count = 0;
            int cost = 0;
            for (; count < remainingSessionCount && cost < MAX_COST_PER_ITERATION; count++) {
                SubscriberSession session = sessions.get((nextSessionIndex + count) % sessions.size());
                loadedSum += session.loadState();
                cost += SESSION_COST + session.getSubscriptionCount();
            }
            // A connection whose write fails closes its session later, from the event loop.
            for (; count > 0; count--, remainingSessionCount--) {
                nextSessionIndex %= sessions.size();
                sessions.get(nextSessionIndex++).onRoundDue();
            }
            // A round that is always extended before it ends would otherwise add up all of its waits.
            dueNs = loop.getNowNs();
            return cost;
        }
    }
}
