package com.wakefield.wex.cli.site;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.transport.Clock;
import java.time.Duration;
import java.util.List;

/** All input and output of a {@link Promotion}, so that the simulator can run one. Its methods block. */
public interface OperatorClient {
    Clock getClock();

    /** Reads the current configuration of the site to promote from its replicas. */
    ConfigVersion readVersion();

    /** Sends {@code request} to all of {@code nodes} at once. They may be of either site. */
    <Q extends Record, R extends Record> NodeReplies<R> callNodes(
            List<NodeConfig> nodes, Operation<Q, R> operation, Q request, Duration timeout);
}
