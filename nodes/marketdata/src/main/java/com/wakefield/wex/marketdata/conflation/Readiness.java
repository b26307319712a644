package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.client.feed.PartitionSet;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FeedStatusEncoder;
import com.wakefield.wex.transport.liveness.HealthMeter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a publisher or relay lacks of its upstream, as it tells its clients.
 *
 * @param siblingMissingPartitions what another node of the tier lacks. It equals {@code missingPartitions} while the
 *     outage is brief or shared, and is empty if no other node can be reached
 */
public record Readiness(PartitionSet missingPartitions, PartitionSet siblingMissingPartitions) {
    public static final Readiness STARTING = new Readiness(PartitionSet.ALL, PartitionSet.ALL);

    public boolean isReady() {
        return missingPartitions.isEmpty();
    }

    /** Returns whether another node of the tier is known to lack other partitions. */
    public boolean differsFromSibling() {
        return !missingPartitions.equals(siblingMissingPartitions);
    }

    /** Returns whether every client should move now. */
    public boolean isLocalOutage() {
        return siblingMissingPartitions.isSmallerOutageThan(missingPartitions, PartitionSet.NONE);
    }

    /** Returns whether this node and the other each have a partition that the other lacks. */
    public boolean dependsOnSubscriptions() {
        return differsFromSibling() && !isLocalOutage();
    }

    /**
     * Returns the partitions of {@code session} if its move can depend on them, and otherwise none. A sibling that
     * cannot be reached may lack others.
     */
    public PartitionSet getUsedPartitions(@Nullable SubscriberSession session) {
        return session != null && differsFromSibling() ? session.getPartitions() : PartitionSet.NONE;
    }

    public boolean shouldMove(PartitionSet usedPartitions) {
        return siblingMissingPartitions.isSmallerOutageThan(missingPartitions, usedPartitions);
    }

    /** Returns the {@code FeedStatus} frame for a client of {@code usedPartitions}. */
    public DirectBuffer encodeStatus(
            int tradingDay,
            PartitionSet usedPartitions,
            int lagMs,
            boolean hasFresherSibling,
            HealthMeter health,
            int protocolVersion) {
        byte[] missingBitmap = missingPartitions.encode();
        byte[] usedBitmap = usedPartitions.encode();
        // A client of an earlier version than the bitmaps ignores them and their length.
        DirectBuffer block = Frame.encodeForVersion(
                new FeedStatusEncoder(),
                Math.max(protocolVersion, FeedStatusEncoder.missingLengthSinceVersion()),
                status -> status.tradingDay(tradingDay)
                        .ready(Booleans.encode(isReady()))
                        .localOutage(Booleans.encode(shouldMove(usedPartitions) || (isReady() && hasFresherSibling)))
                        .missingLength((short) missingBitmap.length)
                        .lagMs(lagMs)
                        .machineDelayUs(encodeDelayUs(health.getTypicalDelayNs()))
                        .maxMachineDelayUs(encodeDelayUs(health.getUpperBoundNs())));
        int payloadLength = missingBitmap.length + usedBitmap.length;
        // The low bits of a frame's header are its length.
        return new UnsafeBuffer(ByteBuffer.allocate(block.capacity() + payloadLength)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(block.byteArray())
                .put(missingBitmap)
                .put(usedBitmap)
                .putInt(0, block.getInt(0, ByteOrder.LITTLE_ENDIAN) + payloadLength)
                .array());
    }

    private static int encodeDelayUs(long delayNs) {
        return (int) Math.min(FeedStatusEncoder.machineDelayUsMaxValue(), NANOSECONDS.toMicros(delayNs));
    }
}
