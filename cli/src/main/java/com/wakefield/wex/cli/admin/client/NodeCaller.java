package com.wakefield.wex.cli.admin.client;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.config.cluster.NodeConfig;
import java.util.List;

/** Sends requests to nodes' admin ports, and blocks until they answer or time out. */
public interface NodeCaller {
    /** Sends {@code request} to all of {@code nodes} at once, so that unresponsive ones cost one timeout together. */
    <Q extends Record, R extends Record> NodeReplies<R> callNodes(
            List<NodeConfig> nodes, Operation<Q, R> operation, Q request);
}
