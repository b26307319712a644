package com.wakefield.wex.fix.session;

import com.wakefield.wex.protocol.codec.AppendAckDecoder;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.transport.RoundTripEstimator;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures how much of a save is waiting: all but the time on the wire and its syncs, at their fastest. Each
 * acknowledgement says how long the backup has held its entries, so the rest of its round trip was on the wire.
 */
final class SaveMeter {
    /** Time on the wire beyond this multiple of its recent minimum, such as a retransmission, counts as waiting. */
    private static final int MAX_WIRE_FACTOR = 3;

    private final RoundTripEstimator wireTime = new RoundTripEstimator();
    private final RoundTripEstimator syncTime = new RoundTripEstimator();
    private final List<ArrayDeque<Ack>> unappliedAcksByPeer = Stream.generate(ArrayDeque<Ack>::new)
            .limit(ReplicaOptions.REPLICA_COUNT)
            .toList();
    private long appliedPosition;
    private long appliedNs;

    /** An acknowledgement of the entries up to {@code endPosition}, with the times of the oldest of them. */
    private record Ack(long endPosition, long sentNs, long readNs, long wireNs, long maxWireNs, long syncNs) {}

    void onAppendAck(int peerIndex, AppendAckDecoder ack, long arrivalNs, long ownSyncNs, long nowNs) {
        if (ack.storedPosition() > appliedPosition && ack.echoedNs() != 0) {
            long wireNs = Math.max(0, arrivalNs - ack.echoedNs() - ack.heldNs());
            long maxWireNs = Math.max(wireNs, nowNs - ack.echoedNs() - ack.syncNs());
            long syncNs = Math.max(ack.syncNs(), ownSyncNs);
            unappliedAcksByPeer
                    .get(peerIndex)
                    .add(new Ack(ack.storedPosition(), ack.echoedNs(), nowNs, wireNs, maxWireNs, syncNs));
        }
    }

    void onApplied(long position, long nowNs) {
        if (position <= appliedPosition) {
            return;
        }
        Ack ack = findSavingAck();
        if (ack != null) {
            // After a pause, an arrival time can be much too early, which must not lower the minimum.
            wireTime.addSample(ack.maxWireNs(), ack.maxWireNs() - ack.wireNs(), nowNs);
            // Two backups can save an entry before the primary's own sync ends.
            syncTime.addSample(Math.min(ack.syncNs(), nowNs - ack.sentNs() - ack.wireNs()), nowNs);
        }
        appliedPosition = position;
        appliedNs = nowNs;
        for (ArrayDeque<Ack> acks : unappliedAcksByPeer) {
            while (!acks.isEmpty() && acks.element().endPosition() <= position) {
                acks.remove();
            }
        }
    }

    /** Returns how long a save can take without a stall. It may begin just after an earlier sync has. */
    long getMaxSaveNs() {
        return getMaxWireNs() + 2 * syncTime.getBaseRoundTripNs();
    }

    /** Returns the wait of a request that was read at {@code readNs}, and whose entry is being applied. */
    long measureWaitNs(long entryPosition, long readNs, long nowNs) {
        onApplied(entryPosition, nowNs);
        long offWireNs = nowNs - readNs - wireTime.getBaseRoundTripNs();
        Ack ack = findSavingAck();
        if (ack != null) {
            // The backup has held no entry for longer than the oldest one.
            long oldestAgeNs = nowNs - Math.min(readNs, ack.sentNs());
            offWireNs = Math.min(offWireNs, oldestAgeNs - Math.min(ack.wireNs(), getMaxWireNs()));
        }
        // A group commit first finishes the sync that is in progress.
        int syncCount = readNs < appliedNs ? 2 : 1;
        return Math.max(0, offWireNs - syncCount * syncTime.getBaseRoundTripNs());
    }

    /** Returns the later backup's acknowledgement of the next entry. Both are needed if the primary's disk is slow. */
    private @Nullable Ack findSavingAck() {
        Ack latest = null;
        for (ArrayDeque<Ack> acks : unappliedAcksByPeer) {
            Ack ack = acks.peek();
            if (ack != null && (latest == null || ack.readNs() > latest.readNs())) {
                latest = ack;
            }
        }
        return latest;
    }

    private long getMaxWireNs() {
        return MAX_WIRE_FACTOR * wireTime.getBaseRoundTripNs();
    }
}
