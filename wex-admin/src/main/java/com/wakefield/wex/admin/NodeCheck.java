package com.wakefield.wex.admin;

import com.wakefield.wex.config.ClusterFile;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.InputException;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What a cluster file would mean for one running node, which alone knows its identity and its host's files.
 *
 * @param hasSameIdentity whether the node runs with the host, generation and internal ports that the file gives it
 * @param tlsErrors why the node could not open its ports with the file's TLS tables
 */
public record NodeCheck(boolean hasSameIdentity, List<String> tlsErrors) {
    public static final Operation<ConfigFiles, NodeCheck> QUERY =
            new Operation<>("check-config", ConfigFiles.class, NodeCheck.class);

    /** Returns whether peers and commands that know {@code first} can reach and accept {@code second}. */
    public static boolean haveSameIdentity(NodeConfig first, NodeConfig second) {
        return first.name().equals(second.name())
                && first.host().equalsIgnoreCase(second.host())
                && first.generation() == second.generation()
                && Stream.of(Service.ADMIN, Service.REPLICATION, Service.LINK)
                        .allMatch(service -> Objects.equals(
                                first.ports().get(service), second.ports().get(service)));
    }

    static NodeCheck checkFiles(ConfigFiles files, Path clusterPath, NodeConfig node) {
        ClusterFile file;
        try {
            file = files.parseClusterFile(clusterPath);
        } catch (InputException e) {
            throw new OperationException("invalid configuration: " + e.getMessage(), e);
        }
        List<String> tlsErrors = new ArrayList<>();
        for (Service service : node.ports().keySet()) {
            try {
                file.tls().createServerContext(service);
                if (service == Service.HTTP) {
                    file.tls().createClientContext(service);
                }
            } catch (InputException e) {
                tlsErrors.add(String.valueOf(e.getMessage()));
            }
        }
        return new NodeCheck(file.nodes().stream().anyMatch(other -> haveSameIdentity(node, other)), tlsErrors);
    }
}
