package com.wakefield.wex.marketdata;

import com.wakefield.wex.client.feed.PartitionSet;
import com.wakefield.wex.marketdata.conflation.SubscriberSession;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FeedStatusEncoder;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a publisher or relay lacks of its upstream, as it tells its clients.
 *
 * @param siblingMissingPartitions what another node of the tier lacks. It equals {@code missingPartitions} while the
 *     outage is brief or shared, and is empty if no other node can be reached
 */
public record Readiness(PartitionSet missingPartitions, PartitionSet siblingMissingPartitions) {
    public static final Readiness STARTING = new Readiness(PartitionSet.ALL, PartitionSet.ALL);

    /** Returns whether every client should move now. */
    boolean isLocalOutage() {
        return siblingMissingPartitions.isSmallerOutageThan(missingPartitions, PartitionSet.NONE);
    }

    /** Returns whether this node and the other each have a partition that the other lacks. */
    public boolean dependsOnSubscriptions() {
        return !missingPartitions.equals(siblingMissingPartitions) && !isLocalOutage();
    }

    /** Returns the partitions of {@code session} if {@link #shouldMove} depends on them, and otherwise none. */
    public PartitionSet getUsedPartitions(@Nullable SubscriberSession session) {
        return session != null && dependsOnSubscriptions() ? session.getPartitions() : PartitionSet.NONE;
    }

    public boolean shouldMove(PartitionSet usedPartitions) {
        return siblingMissingPartitions.isSmallerOutageThan(missingPartitions, usedPartitions);
    }

    /** Returns the {@code FeedStatus} frame for a client of {@code usedPartitions}. */
    DirectBuffer encodeStatus(int tradingDay, PartitionSet usedPartitions, int protocolVersion) {
        FeedStatusEncoder encoder = new FeedStatusEncoder();
        Consumer<FeedStatusEncoder> fieldWriter = status -> status.tradingDay(tradingDay)
                .ready(Booleans.encode(missingPartitions.isEmpty()))
                .localOutage(Booleans.encode(shouldMove(usedPartitions)));
        if (protocolVersion < FeedStatusEncoder.missingLengthSinceVersion()) {
            return Frame.encodeForVersion(encoder, protocolVersion, fieldWriter);
        }
        byte[] missingBitmap = missingPartitions.encode();
        byte[] usedBitmap = usedPartitions.encode();
        DirectBuffer frame = Frame.allocate(
                encoder,
                ByteBuffer.allocate(missingBitmap.length + usedBitmap.length)
                        .put(missingBitmap)
                        .put(usedBitmap)
                        .array());
        fieldWriter.accept(encoder.missingLength((short) missingBitmap.length));
        return frame;
    }
}
