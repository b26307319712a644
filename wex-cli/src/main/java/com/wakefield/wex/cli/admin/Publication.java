package com.wakefield.wex.cli.admin;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.OperationException;
import java.util.List;

/**
 * The result of a configuration change.
 *
 * @param missedPartitions those of which fewer than two replicas confirmed the change
 * @param nodes the answers of the nodes from before the change. One that failed fetches the change when it can
 */
public record Publication(List<Integer> missedPartitions, NodeReplies<ConfigOperations.Vote> nodes) {
    /** Throws an {@link OperationException} unless the change is permanent and no node can start without it. */
    public void requireComplete() {
        if (!missedPartitions.isEmpty()) {
            throw new OperationException("the change is incomplete; repeat the command. Fewer than two replicas of "
                    + "partitions " + missedPartitions + " confirmed it: "
                    + (nodes.failures().isEmpty() ? "another change ran at the same time" : nodes.describeFailures()));
        }
    }
}
