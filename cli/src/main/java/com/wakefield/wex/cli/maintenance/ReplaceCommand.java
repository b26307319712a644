package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.HostsFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.partition.PendingAuditFiles;
import com.wakefield.wex.server.JournalState;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wex admin replace}. */
@Command(
        name = "replace",
        description = {
            "Moves the selected nodes, which must be down, to a new machine. Running nodes learn its address at once.",
            "A replica gets the next generation, which locks out the old machine, and copies its data from its peers."
        })
public final class ReplaceCommand extends TopologyCommand {
    private static final String LOSS_EXPLANATION =
            ": a saved entry may be in only those two journals. If both are gone, first start the third after 'wex admin recover-partition' or 'recover-fix-shard'";

    @Mixin
    private NodeSelection selection;

    @Option(
            names = "--new-host",
            required = true,
            paramLabel = "HOST",
            description = "The new machine's address, which may be that of the old one.")
    private String newHost;

    @Option(names = "--data-root", paramLabel = "DIR", description = "As given to 'wex admin recover-partition'.")
    private @Nullable Path dataRoot;

    @Override
    protected void runCommand(AdminClient client) throws InterruptedException {
        if (isRecoveredWithoutQuorum(client)) {
            replaceLocally(client.getOperatorName());
            return;
        }
        List<NodeConfig> selected = selection.selectNodes(client.getDirectory().clusterFile());
        List<NodeConfig> running = new NodeControl(client).findNodes(selected, state -> true);
        if (!running.isEmpty()) {
            throw new IllegalStateException(
                    "stop " + NodeConfig.formatNames(running) + " first: only a node that is down can be replaced");
        }
        ClusterConfig config = client.getConfig();
        // A concurrent replacement makes the change run again, on the file that has its generation.
        changeNodes(client, file -> {
            selected.stream()
                    .filter(node -> node.kind().isReplicated())
                    .forEach(node -> requireIndependentPeers(
                            client,
                            node,
                            NodeGroup.findPeers(config, node).stream()
                                    .map(peer -> file.getNode(peer.name()))
                                    .toList(),
                            selected));
            return replaceNodes(file, selected);
        });
        startNodes(client, selected.stream().map(NodeConfig::name).toList());
        recordCommand(client);
    }

    /**
     * Returns whether no partition has two running replicas, and this host has recovered each selected replica's set.
     */
    private boolean isRecoveredWithoutQuorum(AdminClient client) {
        ClusterDirectory directory = openLocalDirectory();
        List<NodeConfig> replicas = directory.getNodes().stream()
                .filter(node -> node.kind() == NodeKind.REPLICA)
                .toList();
        List<NodeConfig> sources = findRecoverySources(directory);
        if (sources.isEmpty()) {
            return false;
        }
        List<NodeConfig> running = new NodeControl(client).findNodes(directory.getNodes(), state -> true);
        List<Integer> runningPartitions = running.stream()
                .filter(replicas::contains)
                .map(NodeConfig::partition)
                .toList();
        return Set.copyOf(runningPartitions).size() == runningPartitions.size()
                && selection.selectNodes(directory.clusterFile()).stream()
                        .allMatch(node -> replicas.contains(node)
                                && !running.contains(node)
                                && !sources.contains(node)
                                && sources.stream().anyMatch(source -> source.partition() == node.partition()));
    }

    private List<NodeConfig> findRecoverySources(ClusterDirectory directory) {
        return directory.getNodes().stream()
                .filter(node -> node.kind() == NodeKind.REPLICA)
                .filter(replica -> new ReplicaDirectories(
                                directory,
                                getDataRoot(directory),
                                List.of(replica),
                                ClusterConfig.formatPartitionName(replica.partition()))
                        .hasPendingSource(directory))
                .toList();
    }

    private Path getDataRoot(ClusterDirectory directory) {
        return dataRoot == null ? directory.getDataRoot() : dataRoot;
    }

    /** The replicas that could agree on a change are lost, so the other nodes adopt this host's files. */
    private void replaceLocally(String operatorName) {
        ClusterDirectory directory = openLocalDirectory();
        List<NodeConfig> selected = selection.selectNodes(directory.clusterFile());
        ConfigStore store = new ConfigStore(directory.path());
        ConfigVersion version = store.loadPublishedVersion();
        selected.forEach(node ->
                NodeGroup.findPeers(version.config(), node).forEach(peer -> requireOtherHost(node, peer, selected)));
        store.storeFiles(store.editFiles(
                version.files(),
                Math.max(version.getRevision() + 1, System.currentTimeMillis()),
                draft -> draft.clusterFile()
                        .withNodes(replaceNodes(draft.clusterFile(), selected))
                        .write(draft.path().resolve(ClusterFile.NAME))));
        long commandId = new SecureRandom().nextLong();
        for (NodeConfig source : findRecoverySources(directory)) {
            PendingAuditFiles.writeRecord(
                    new FileSystemDisk(getDataRoot(directory).resolve(source.name())),
                    commandId,
                    operatorName,
                    formatCommandLine());
        }
        printProgress(
                "no partition has two replicas, so only " + directory.path()
                        + " has changed; once it has every lost replica's new host, copy it to those hosts, and restart or start all nodes");
    }

    private List<NodeConfig> replaceNodes(ClusterFile file, List<NodeConfig> selected) {
        return file.nodes().stream()
                .map(node -> selected.contains(node) ? createReplacement(node) : node)
                .toList();
    }

    private void requireOtherHost(NodeConfig node, NodeConfig peer, List<NodeConfig> selected) {
        NodeConfig movedPeer = selected.contains(peer) ? createReplacement(peer) : peer;
        if (movedPeer.host().equalsIgnoreCase(newHost) && !movedPeer.isOnLoopback()) {
            throw new IllegalArgumentException(
                    "--new-host " + newHost + " already runs " + peer.name() + ", a peer of " + node.name());
        }
    }

    private void requireIndependentPeers(
            AdminClient client, NodeConfig node, List<NodeConfig> peers, List<NodeConfig> selected) {
        Map<NodeConfig, JournalState> states =
                client.callNodes(peers, JournalState.QUERY, new Empty()).replies();
        List<NodeConfig> remainingPeers =
                peers.stream().filter(peer -> !selected.contains(peer)).toList();
        boolean isRecovered = states.values().stream().anyMatch(JournalState::recoverySource);
        for (NodeConfig peer : remainingPeers) {
            if (!states.containsKey(peer) && !isRecovered) {
                throw new IllegalStateException("cannot replace " + node.name() + " until " + peer.name()
                        + " has started and loaded its journal, which may be lost too" + LOSS_EXPLANATION);
            }
        }
        for (NodeConfig peer : peers) {
            if (selected.contains(peer) && !isRecovered) {
                throw new IllegalArgumentException(
                        "cannot replace both " + node.name() + " and " + peer.name() + LOSS_EXPLANATION);
            }
            JournalState state = states.get(peer);

            if (state != null && state.lost() && !isRecovered) {
                throw new IllegalStateException("cannot replace " + node.name() + " until " + peer.name()
                        + " has recovered its lost journal" + LOSS_EXPLANATION);
            }
            requireOtherHost(node, peer, selected);
        }
    }

    private NodeConfig createReplacement(NodeConfig node) {
        return new NodeConfig(
                node.name(),
                node.kind(),
                HostsFile.parseHost(newHost),
                node.ports(),
                node.partition(),
                node.tier(),
                node.kind().isReplicated() ? node.generation() + 1 : node.generation(),
                node.moldChannels());
    }
}
