package com.wakefield.wex.replication.consensus;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.codec.PeerStatusDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.storage.Applier;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.FailureDetector;
import com.wakefield.wex.transport.liveness.HealthMeter;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Another replica of the set: the connection to its current process, and the last status received on it. */
final class Peer {
    /** The fields of a PeerStatus message that the protocol acts on. */
    record Status(
            long epoch,
            ReplicaRole role,
            JournalEnd journalEnd,
            JournalEnd syncedEnd,
            long appliedPosition,
            long recordedSavedPosition,
            boolean journalLost,
            boolean journalOutdated,
            int diskHeadroomPercent,
            List<Long> historyIds,
            List<Long> parentHistoryIds) {
        boolean hasRecordedHistory(long historyId) {
            return historyIds.contains(historyId) || parentHistoryIds.contains(historyId);
        }

        boolean hasNoJournalOrVote() {
            return journalEnd.position() == 0 && historyIds.stream().allMatch(id -> id == History.NO_ID);
        }
    }

    private final int index;
    private final ReplicaOptions options;
    private final FailureDetector failureDetector;
    private @Nullable Connection connection;
    private @Nullable Status status;
    private long lastKnownEndPosition;
    private long remoteSentNs;
    private long echoedNs;
    private long remoteSentArrivalNs;
    private long roundTripNs;
    private long machineDelayNs = HealthMeter.UNKNOWN_DELAY_NS;
    private long connectedNs;
    private boolean draining;
    private int priority;

    Peer(EventLoop loop, int index, ReplicaOptions options) {
        this.index = index;
        this.options = options;
        // The timeout only wakes the event loop, which then polls the election.
        this.failureDetector = new FailureDetector(
                loop,
                Timeouts.DEFAULTS.electionTimeoutNs() + options.pauseToleranceNs(),
                () -> connection == null ? Long.MIN_VALUE : connection.getLastFrameNs(),
                () -> {});
    }

    int getIndex() {
        return index;
    }

    boolean isConnected() {
        return connection != null;
    }

    /** Returns the connection of a peer that {@link #isConnected}. */
    Connection getConnection() {
        return requireNonNull(connection);
    }

    void setConnection(@Nullable Connection connection) {
        this.connection = connection;
        status = null;
        remoteSentNs = 0;
        echoedNs = 0;
        connectedNs = connection == null ? 0 : connection.getLastFrameNs();
        draining = false;
    }

    long getConnectedNs() {
        return connectedNs;
    }

    /** Returns the {@code ReplicaListener.getPriority} of the last status. */
    int getPriority() {
        return priority;
    }

    boolean isDraining() {
        return draining;
    }

    void onDrainNotice() {
        draining = true;
    }

    /**
     * Returns whether the peer has answered a status of this process. The handshake's nonces and the echo prove that
     * the answer was sent after this process started, and after the peer stopped listening to its predecessor.
     */
    boolean hasAnswered() {
        return status != null;
    }

    /** Returns the newest status of a peer that {@link #hasAnswered}. */
    Status getStatus() {
        return requireNonNull(status);
    }

    /** Returns the end of the peer's journal at its last status, also after a disconnection, or 0 before the first. */
    long getLastKnownEndPosition() {
        return lastKnownEndPosition;
    }

    boolean hasRole(ReplicaRole role) {
        return status != null && status.role() == role;
    }

    boolean isPrimaryOf(long epoch) {
        return hasRole(ReplicaRole.PRIMARY) && getStatus().epoch() == epoch;
    }

    /** Returns whether the peer had applied nearly all of its journal at its last status. */
    boolean hasCurrentState() {
        return status != null
                && Applier.isCurrent(
                        status.appliedPosition(), status.journalEnd().position());
    }

    long getRemoteSentNs() {
        return remoteSentNs;
    }

    long getPeakDelayNs() {
        return failureDetector.getPeakDelayNs();
    }

    /** Returns when the status of {@link #getRemoteSentNs} reached this replica's socket. */
    long getRemoteSentArrivalNs() {
        return remoteSentArrivalNs;
    }

    /** Returns the last round trip of a status and its echo, without their waits in either process. */
    long getRoundTripNs() {
        return roundTripNs;
    }

    /** Returns the {@link HealthMeter#getExpectedDelayNs} of the last status. */
    long getMachineDelayNs() {
        return machineDelayNs;
    }

    /** Returns how long this peer may be silent. It follows the recent peak of round trips and scheduling delays. */
    long getTimeoutNs() {
        return failureDetector.getTimeoutNs() - options.pauseToleranceNs();
    }

    /** Returns whether messages from this peer are arriving. */
    boolean isAlive(long nowNs) {
        return hasAnswered() && failureDetector.isAlive(nowNs);
    }

    /** Returns when the next message of a peer that {@link #isConnected} should arrive at the latest. */
    long getHeartbeatDueNs() {
        return getConnection().getLastFrameNs() + options.getHeartbeatIntervalNs();
    }

    /** Returns whether this peer has echoed a status sent after {@code timeNs}, which tests both directions. */
    boolean hasEchoedSince(long timeNs) {
        return hasAnswered() && echoedNs > timeNs - options.pauseToleranceNs();
    }

    /** Returns whether the peer's newest status was certainly sent after {@code timeNs}. */
    boolean hasStatusAfter(long timeNs) {
        return hasAnswered() && echoedNs > timeNs;
    }

    /** Returns a time that precedes the newest status of a peer that {@link #hasAnswered}. */
    long getEarliestStatusNs() {
        return echoedNs;
    }

    void onStatus(PeerStatusDecoder message, List<Long> parentHistoryIds, long nowNs) {
        remoteSentNs = message.sentNs();
        remoteSentArrivalNs = getConnection().getArrivalNs();
        if (message.echoedNs() == 0) {
            return;
        }
        long delayNs = nowNs - (echoedNs == 0 ? message.echoedNs() : echoedNs + 2 * options.getHeartbeatIntervalNs());
        failureDetector.recordDelay(delayNs);
        failureDetector.start();
        roundTripNs = Math.max(0, remoteSentArrivalNs - message.echoedNs() - message.echoDelayNs());
        machineDelayNs = message.machineDelayNs();
        echoedNs = message.echoedNs();
        priority = message.priority();
        lastKnownEndPosition = message.endPosition();
        status = new Status(
                message.epoch(),
                message.role(),
                new JournalEnd(message.lastEpoch(), message.endPosition()),
                new JournalEnd(message.syncedEpoch(), message.syncedPosition()),
                message.appliedPosition(),
                message.recordedSavedPosition(),
                Booleans.decode(message.journalLost()),
                Booleans.decode(message.journalOutdated()),
                message.diskHeadroomPercent(),
                List.of(message.historyIds(0), message.historyIds(1), message.historyIds(2)),
                parentHistoryIds);
    }

    @Override
    public String toString() {
        return "replica " + index;
    }
}
