package com.wakefield.wex.admin;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.TlsSettings;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a cluster file would mean for one running node, which alone knows its identity and its host's files.
 *
 * @param hasSameIdentity whether the node runs with the host, generation and internal ports that the file gives it
 * @param listenErrors why the node could not open the file's ports with the file's TLS tables
 */
public record NodeCheck(boolean hasSameIdentity, List<String> listenErrors) {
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

    /** At a site that is not active, it also checks the certificates and ports that {@code node} does not use yet. */
    static NodeCheck checkFiles(ConfigFiles files, ConfigVersion version, NodeConfig node) {
        ClusterDirectory directory = version.directory();
        ClusterFile file;
        try {
            file = files.parseClusterFile(directory.path());
        } catch (InputException e) {
            throw new OperationException("invalid configuration: " + e.getMessage(), e);
        }
        if (version.getSiteRole() == SiteFile.Role.ACTIVE) {
            return checkClusterFile(file, directory, node);
        }
        List<Integer> openPorts = Stream.of(Service.ADMIN, Service.HTTP)
                .map(service -> node.getEndpoint(service).port())
                .toList();
        return checkClusterFile(file, TlsSettings.NONE, openPorts, node);
    }

    /** Checks {@code file} for {@code node}, which has started on {@code directory}. */
    public static NodeCheck checkClusterFile(ClusterFile file, ClusterDirectory directory, NodeConfig node) {
        return checkClusterFile(
                file, directory.clusterFile().tls(), node.ports().values(), node);
    }

    private static NodeCheck checkClusterFile(
            ClusterFile file, TlsSettings tlsInUse, Collection<Integer> openPorts, NodeConfig node) {
        List<String> listenErrors = new ArrayList<>();
        for (Service service : node.ports().keySet()) {
            try {
                file.tls().createServerContext(service);
                file.tls().requireValidChange(tlsInUse, service, node.host());
                if (service == Service.HTTP) {
                    file.tls().createClientContext(service);
                }
            } catch (InputException e) {
                listenErrors.add(String.valueOf(e.getMessage()));
            }
        }
        Optional<NodeConfig> editedNode = file.nodes().stream()
                .filter(other -> haveSameIdentity(node, other))
                .findFirst();
        editedNode.stream()
                .flatMap(edited -> edited.ports().values().stream())
                .filter(port -> !openPorts.contains(port))
                .forEach(port -> findBindError(node.host(), port).ifPresent(listenErrors::add));
        return new NodeCheck(editedNode.isPresent(), listenErrors);
    }

    private static Optional<String> findBindError(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(host, port));
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of("cannot listen on " + new Endpoint(host, port) + ": " + e.getMessage());
        }
    }
}
