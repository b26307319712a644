package com.wakefield.wex.gateway;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FixReachabilityDecoder;
import com.wakefield.wex.protocol.codec.FixReachabilityEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.node.ClientDrain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the FIX gateways how many partitions they can reach through this gateway. */
final class FixNodeHandler implements ConnectionHandler {
    private final List<PartitionClient> partitions;
    private final ClientDrain drain;
    private ClusterConfig config;

    FixNodeHandler(ClusterConfig config, List<PartitionClient> partitions, ClientDrain drain) {
        this.config = config;
        this.partitions = partitions;
        this.drain = drain;
    }

    void onConfigChange(ClusterConfig newConfig) {
        config = newConfig;
    }

    /** Returns the password of {@code username} if that is a FIX gateway. */
    @Nullable
    String findPassword(String username) {
        return config.getNodes(NodeKind.FIX_GATEWAY).stream()
                .filter(node -> node.name().equals(username))
                .map(node -> config.getNodeCredentials(node).password())
                .findAny()
                .orElse(null);
    }

    @Override
    public void onOpen(Connection connection) {}

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (frame.getType() != FixReachabilityDecoder.TEMPLATE_ID) {
            throw frame.createUnexpectedTypeException();
        }
        boolean acceptsLogins =
                frame.decode(new FixReachabilityDecoder()).tradingDay() == config.tradingDay() && !drain.hasStarted();
        long partitionCount = acceptsLogins
                ? partitions.stream()
                        .filter(PartitionClient::hasResponsivePrimary)
                        .count()
                : 0;
        connection
                .append(new FixReachabilityEncoder())
                .tradingDay(config.tradingDay())
                .partitionCount((int) partitionCount);
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {}
}
