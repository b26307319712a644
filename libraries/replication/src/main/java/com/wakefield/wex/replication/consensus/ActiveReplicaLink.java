package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.RepairResponseDecoder;
import com.wakefield.wex.protocol.codec.SegmentChunkDecoder;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A standby replica's connection to one replica of the active site, which it opens once it needs a repair. */
final class ActiveReplicaLink implements ConnectionHandler, AutoCloseable {
    private final EventLoop loop;
    private final int replicaIndex;
    private final BiConsumer<Connection, Frame> responseHandler;
    private @Nullable Connector connector;

    ActiveReplicaLink(EventLoop loop, int replicaIndex, BiConsumer<Connection, Frame> responseHandler) {
        this.loop = loop;
        this.replicaIndex = replicaIndex;
        this.responseHandler = responseHandler;
    }

    /** Returns null until the connection is open. */
    @Nullable
    Connection findConnection(FollowerOptions options) {
        if (connector == null) {
            connector = new Connector(
                    loop,
                    List.of(options.replicas().get(replicaIndex).getEndpoint(options.service())),
                    ConnectionOptions.INTERNAL,
                    options.credentials(),
                    this);
        }
        return connector.getConnection();
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (frame.getType() == RepairResponseDecoder.TEMPLATE_ID
                || frame.getType() == SegmentChunkDecoder.TEMPLATE_ID) {
            responseHandler.accept(connection, frame);
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {}

    @Override
    public void close() {
        if (connector != null) {
            connector.close();
            connector = null;
        }
    }
}
