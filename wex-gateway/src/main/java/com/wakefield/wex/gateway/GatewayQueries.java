package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.GatewayOfferEncoder;
import com.wakefield.wex.protocol.codec.GatewayQueryDecoder;
import com.wakefield.wex.protocol.codec.GatewayQueryEncoder;
import com.wakefield.wex.transport.Connection;
import java.util.BitSet;
import java.util.List;

/** Both ends of the query that a member carries from its gateway to those that the gateway cannot reach itself. */
final class GatewayQueries {
    private GatewayQueries() {}

    /**
     * Asks for a gateway that reaches {@code missingPartition}, and unless {@code hasWaitingInput} for that one, all
     * that this gateway reaches too.
     */
    static void sendQuery(
            Connection member, List<PartitionClient> partitions, int missingPartition, boolean hasWaitingInput) {
        BitSet requiredPartitions = new BitSet();
        partitions.forEach(partition ->
                requiredPartitions.set(partition.getIndex(), !hasWaitingInput && partition.hasResponsivePrimary()));
        requiredPartitions.set(missingPartition);
        BitSetPayloads.appendMessage(member, new GatewayQueryEncoder(), requiredPartitions);
    }

    static void answerQuery(MemberConnection member, List<PartitionClient> partitions, Frame query) {
        if (BitSetPayloads.decodePayload(query, new GatewayQueryDecoder()).stream()
                .allMatch(index -> index < partitions.size() && isStablyReached(partitions.get(index)))) {
            member.getConnection().append(new GatewayOfferEncoder());
            member.getMover().onOffer(member.getAccount().session());
        }
    }

    private static boolean isStablyReached(PartitionClient partition) {
        return partition.getReachedDurationNs() >= IsolationDetector.MIN_STABLE_DURATION_NS
                && !partition.hasStalePrimaryStatus();
    }
}
