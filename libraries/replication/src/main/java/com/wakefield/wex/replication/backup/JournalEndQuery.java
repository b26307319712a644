package com.wakefield.wex.replication.backup;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.JournalInfoDecoder;
import com.wakefield.wex.protocol.codec.JournalQueryEncoder;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a journal end that covers every entry committed before the query began. Such an entry is in two of the three
 * journals, and so in the more advanced of any two.
 */
final class JournalEndQuery {
    private static final int QUORUM = 2;

    private final List<Connector> connectors = new ArrayList<>();
    private final Map<NodeConfig, JournalEnd> endsByReplica = new HashMap<>();

    JournalEndQuery(EventLoop loop, FollowerOptions options) {
        for (NodeConfig replica : options.replicas()) {
            connectors.add(new Connector(
                    loop,
                    List.of(replica.getEndpoint(options.service())),
                    ConnectionOptions.INTERNAL,
                    options.credentials(),
                    new ReplyHandler(replica)));
        }
    }

    /** Returns nothing until two replicas have answered. The last entries may be uncommitted, and may remain so. */
    Optional<JournalEnd> findEnd() {
        return endsByReplica.size() < QUORUM ? Optional.empty() : Optional.of(Collections.max(endsByReplica.values()));
    }

    private final class ReplyHandler implements ConnectionHandler {
        private final NodeConfig replica;

        ReplyHandler(NodeConfig replica) {
            this.replica = replica;
        }

        @Override
        public void onOpen(Connection connection) {
            connection.append(new JournalQueryEncoder());
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() == JournalInfoDecoder.TEMPLATE_ID && endsByReplica.size() < QUORUM) {
                JournalInfoDecoder info = frame.decode(new JournalInfoDecoder());
                endsByReplica.put(replica, new JournalEnd(info.lastEpoch(), info.endPosition()));
                if (endsByReplica.size() == QUORUM) {
                    connectors.forEach(Connector::close);
                }
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {}
    }
}
