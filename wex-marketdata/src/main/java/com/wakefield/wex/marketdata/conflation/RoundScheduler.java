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
 * Starts the rounds of a node's sessions. Sessions with the same interval are spread over a few phases, and those of
 * one phase share a timer. No timer runs while no book changes.
 */
final class RoundScheduler {
    /** Sessions with intervals up to this length have one phase, so that they share differences. */
    private static final int PHASE_SPACING_MS = Conflator.PUBLISHER_INTERVAL_MS;

    /** The time that a publisher's round takes to reach a relay. Rounds that start then send the newest books. */
    private static final int PHASE_OFFSET_MS = 8;

    private final EventLoop loop;
    private final Map<Schedule, Group> groups = new HashMap<>();
    private final ArrayDeque<Group> idleGroups = new ArrayDeque<>();

    /** Phases refer to the wall clock, so that they agree between machines. */
    private final long wallClockOffsetNs;

    private long addedSessionCount;
    private long earliestShortRoundNs;

    private record Schedule(int intervalMs, long phaseMs) {}

    RoundScheduler(EventLoop loop) {
        this.loop = loop;
        this.wallClockOffsetNs =
                loop.getClock().getWallClockNs() - loop.getClock().getMonotonicNs();
    }

    Group addSession(SubscriberSession session, int intervalMs) {
        long phaseMs = intervalMs <= PHASE_SPACING_MS
                ? 0
                : PHASE_OFFSET_MS + addedSessionCount++ % (intervalMs / PHASE_SPACING_MS) * PHASE_SPACING_MS;
        Group group = groups.computeIfAbsent(new Schedule(intervalMs, phaseMs), Group::new);
        group.sessions.add(session);
        return group;
    }

    /** Ensures that every session has another round. */
    void scheduleRounds() {
        while (!idleGroups.isEmpty()) {
            idleGroups.remove().scheduleRound();
        }
    }

    /** The sessions of one interval and phase. */
    final class Group {
        private final Schedule schedule;
        private final List<SubscriberSession> sessions = new ArrayList<>();
        private final Timer timer = loop.createTimer(this::runRound);

        private Group(Schedule schedule) {
            this.schedule = schedule;
            idleGroups.add(this);
        }

        void removeSession(SubscriberSession session) {
            if (sessions.remove(session) && sessions.isEmpty()) {
                timer.cancel();
                groups.remove(schedule);
                idleGroups.remove(this);
            }
        }

        private boolean hasShortInterval() {
            return schedule.intervalMs() <= PHASE_SPACING_MS;
        }

        private void scheduleRound() {
            long intervalNs = Math.max(1, MILLISECONDS.toNanos(schedule.intervalMs()));
            long earliestNs = hasShortInterval() ? Math.max(earliestShortRoundNs, loop.getNowNs()) : loop.getNowNs();
            long elapsedNs = Math.floorMod(
                    earliestNs + wallClockOffsetNs - MILLISECONDS.toNanos(schedule.phaseMs()), intervalNs);
            timer.schedule(earliestNs + intervalNs - elapsedNs - loop.getNowNs());
        }

        private void runRound() {
            long startNs = loop.getClock().getMonotonicNs();
            idleGroups.add(this);
            // Backwards, because a session whose write fails may remove itself.
            for (int index = sessions.size() - 1; index >= 0; index--) {
                sessions.get(index).startRound();
            }
            if (hasShortInterval()) {
                // Rounds that outlast their interval would starve the node's input, so they get half the time at most.
                long endNs = loop.getClock().getMonotonicNs();
                earliestShortRoundNs = Math.max(earliestShortRoundNs, endNs) + (endNs - startNs);
            }
        }
    }
}
