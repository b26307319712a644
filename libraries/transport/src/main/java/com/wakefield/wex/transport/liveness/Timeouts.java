package com.wakefield.wex.transport.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The durations that decide when a peer has failed and when work moves. Other classes derive theirs from these.
 *
 * @param heartbeatIntervalNs between the messages that prove a busy peer alive. It is the shortest timer that an event
 *     loop serves with a single wake-up
 * @param checkIntervalNs between comparisons of peers. It spans several heartbeats, so that a late one decides nothing
 * @param idleProbeIntervalNs between the probes of an unused link, which are most of an idle gateway's packets
 * @param standbyIntervalNs between the heartbeats of a standby connection, of which each session has one
 * @param linkTimeoutNs the least silence after which a gateway tries other routes. A needless timeout costs only their
 *     connections
 * @param electionTimeoutNs the least silence after which a backup starts an election. A shared machine loses a core for
 *     up to 15 ms, and two such pauses can follow a heartbeat interval
 * @param gatewayTimeoutNs the least silence after which a session with an unanswered request leaves its gateway. It
 *     outlasts an election, since a needless timeout costs a login in every partition
 * @param minRetryDelayNs before the first reconnection, which usually succeeds
 * @param maxRetryDelayNs between later ones. A restarted node waits this long for its peers
 * @param settlingTimeNs until every node has noticed a change: two retries, or two idle probes and their timeouts
 * @param lingerNs for which a connection outlives its last use, so that a recurring fault does not reopen it each time
 * @param minMoveIntervalNs between two moves of the same work, so that the effect of the first can be measured
 * @param maxMoveIntervalNs the limit up to which that interval doubles while moves do not help
 */
public record Timeouts(
        long heartbeatIntervalNs,
        long checkIntervalNs,
        long idleProbeIntervalNs,
        long standbyIntervalNs,
        long linkTimeoutNs,
        long electionTimeoutNs,
        long gatewayTimeoutNs,
        long minRetryDelayNs,
        long maxRetryDelayNs,
        long settlingTimeNs,
        long lingerNs,
        long minMoveIntervalNs,
        long maxMoveIntervalNs) {
    public static final Timeouts DEFAULTS = new Timeouts(
            /* heartbeatIntervalNs= */ MILLISECONDS.toNanos(10),
            /* checkIntervalNs= */ MILLISECONDS.toNanos(50),
            /* idleProbeIntervalNs= */ MILLISECONDS.toNanos(200),
            /* standbyIntervalNs= */ MILLISECONDS.toNanos(5_000),
            /* linkTimeoutNs= */ MILLISECONDS.toNanos(20),
            /* electionTimeoutNs= */ MILLISECONDS.toNanos(45),
            /* gatewayTimeoutNs= */ MILLISECONDS.toNanos(80),
            /* minRetryDelayNs= */ MILLISECONDS.toNanos(2),
            /* maxRetryDelayNs= */ MILLISECONDS.toNanos(250),
            /* settlingTimeNs= */ MILLISECONDS.toNanos(500),
            /* lingerNs= */ MILLISECONDS.toNanos(1_000),
            /* minMoveIntervalNs= */ MILLISECONDS.toNanos(1_500),
            /* maxMoveIntervalNs= */ MILLISECONDS.toNanos(24_000));
}
