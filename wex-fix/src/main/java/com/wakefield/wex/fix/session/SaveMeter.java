package com.wakefield.wex.fix.session;

import com.wakefield.wex.protocol.codec.AppendAckDecoder;
import com.wakefield.wex.transport.RoundTripEstimator;
import java.util.ArrayDeque;

/**
 * Measures how much of a save is waiting: all but the time on the wire and the fastest recent sync. Each
 * acknowledgement says how long the backup has held its entries, so the rest of its round trip was on the wire.
 */
final class SaveMeter {
    /** Time on the wire beyond this multiple of its recent minimum, such as a retransmission, counts as waiting. */
    private static final int MAX_WIRE_FACTOR = 3;

    private final RoundTripEstimator wireTime = new RoundTripEstimator();
    private final RoundTripEstimator syncTime = new RoundTripEstimator();
    private final ArrayDeque<Ack> unappliedAcks = new ArrayDeque<>();
    private long acknowledgedPosition;

    /** The first acknowledgement of the entries up to {@code endPosition}, with the times of the oldest of them. */
    private record Ack(long endPosition, long sentNs, long wireNs, long syncNs) {}

    void onAppendAck(AppendAckDecoder ack, long arrivalNs, long ownSyncNs, long nowNs) {
        if (ack.storedPosition() > acknowledgedPosition && ack.echoedNs() != 0) {
            acknowledgedPosition = ack.storedPosition();
            long wireNs = Math.max(0, arrivalNs - ack.echoedNs() - ack.heldNs());
            // After a pause, an arrival time can be much too early, which must not lower the minimum.
            long maxWireNs = Math.max(wireNs, nowNs - ack.echoedNs() - ack.syncNs());
            wireTime.addSample(maxWireNs, maxWireNs - wireNs, nowNs);
            unappliedAcks.add(new Ack(acknowledgedPosition, ack.echoedNs(), wireNs, Math.max(ack.syncNs(), ownSyncNs)));
        }
    }

    void onApplied(long appliedPosition, long nowNs) {
        while (!unappliedAcks.isEmpty() && unappliedAcks.element().endPosition() <= appliedPosition) {
            Ack ack = unappliedAcks.remove();
            // Two backups can save an entry before the primary's own sync ends.
            syncTime.addSample(Math.min(ack.syncNs(), nowNs - ack.sentNs() - ack.wireNs()), nowNs);
        }
    }

    /** Returns the longest time that a save can take without any waiting. */
    long getMaxUncountedNs() {
        return getMaxWireNs() + syncTime.getBaseRoundTripNs();
    }

    /** Returns the wait of a request that was read at {@code readNs}, and whose entry is being applied. */
    long measureWaitNs(long entryPosition, long readNs, long nowNs) {
        onApplied(entryPosition, nowNs);
        long offWireNs = nowNs - readNs - wireTime.getBaseRoundTripNs();
        Ack ack = unappliedAcks.peek();
        if (ack != null) {
            // The backup has held no entry for longer than the oldest one.
            long oldestAgeNs = nowNs - Math.min(readNs, ack.sentNs());
            offWireNs = Math.min(offWireNs, oldestAgeNs - Math.min(ack.wireNs(), getMaxWireNs()));
        }
        return Math.max(0, offWireNs - syncTime.getBaseRoundTripNs());
    }

    private long getMaxWireNs() {
        return MAX_WIRE_FACTOR * wireTime.getBaseRoundTripNs();
    }
}
