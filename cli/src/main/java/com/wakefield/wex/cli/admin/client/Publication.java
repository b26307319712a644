package com.wakefield.wex.cli.admin.client;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.config.ConfigFiles;
import java.util.List;

/**
 * The result of a configuration change.
 *
 * @param missedPartitions those of which fewer than two replicas confirmed the change
 * @param nodes the answers of the nodes from before the change. One that failed fetches the change when it can
 */
public record Publication(ConfigFiles files, List<Integer> missedPartitions, NodeReplies<Empty> nodes) {
    /** Throws an {@link OperationException} unless the change is permanent and no node can start without it. */
    public void requireComplete() {
        if (!missedPartitions.isEmpty()) {
            throw new OperationException("the change is incomplete; repeat the command. Fewer than two replicas of "
                    + "partitions " + missedPartitions + " confirmed it. " + nodes.describeFailures());
        }
    }
}
