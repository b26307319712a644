package com.wakefield.wex.launcher;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.transport.node.Node;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A node as seen from outside its process.
 *
 * @param role null if the node does not answer
 * @param pid also present for a local process that does not answer, because it is starting or paused
 * @param release the version that the node runs, or empty if it is unknown
 * @param error why the node will not be seen as ready: its certificate, or its own reason
 */
public record NodeStatus(
        NodeConfig node,
        Node.@Nullable Role role,
        boolean ready,
        OptionalLong pid,
        String dataDirectory,
        String release,
        Optional<String> error) {
    /** Scripts take a {@code primary} or {@code backup} for a partition's, so a FIX shard's are reported separately. */
    public boolean hasShardRole() {
        return node.kind() == NodeKind.FIX_GATEWAY && (role == Node.Role.PRIMARY || role == Node.Role.BACKUP);
    }

    public String formatRole() {
        return role == null ? "down" : EnumNames.format(role);
    }
}
