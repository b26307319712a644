package com.wakefield.wex.cli.site;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.SiteMonitor;
import com.wakefield.wex.admin.SiteMonitor.SiteState;
import com.wakefield.wex.cli.admin.client.ConfigBallot;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The other site of a promotion, as far as it answers.
 *
 * @param client has all of its nodes
 * @param states of the nodes that have answered
 * @param files the newest configuration of its replicas
 * @param generation that of the site to promote
 */
record OldSite(SiteClient client, NodeReplies<SiteState> states, Optional<ConfigFiles> files, long generation) {
    private static final String SUCCESSOR_CAUSE =
            "another promotion has come first, and this site has yet to learn of it";

    /** Throws if the site has replaced that of {@code ownSite}. Only its own files name all of its nodes. */
    static OldSite queryNodes(SiteClient caller, SiteFile ownSite, Path path, Consumer<String> progress) {
        SiteClient client = caller.withNodes(ownSite.otherNodes());
        NodeReplies<SiteState> states = client.queryNodes(progress);
        Optional<ConfigFiles> files = readNewestFiles(client, states.replies());
        List<NodeConfig> nodes =
                files.map(found -> found.parseClusterFile(path).nodes()).orElse(client.nodes());
        if (!nodes.equals(client.nodes())) {
            client = client.withNodes(nodes);
            states = client.queryNodes(progress);
        }
        OldSite site = new OldSite(client, states, files, ownSite.generation());
        site.requireNoSuccessor();
        return site;
    }

    /** Returns whether this site was the last to be active, so that it has the latest journals and files. */
    boolean wasActive() {
        return findSiteFile().filter(SiteFile::wasActive).isPresent();
    }

    boolean isActive() {
        return findSiteFile()
                        .filter(site -> site.role() == SiteFile.Role.ACTIVE)
                        .isPresent()
                && states.replies().values().stream().noneMatch(state -> state.role() == SiteFile.Role.FENCED);
    }

    boolean isFenced() {
        return findSiteFile()
                .filter(site -> site.role() == SiteFile.Role.FENCED)
                .isPresent();
    }

    /** Returns whether the site has answered with the generation of the one to promote, and so shares its history. */
    boolean isCurrent() {
        return findSiteFile().isPresent();
    }

    List<NodeConfig> listAnsweringReplicas() {
        return client.listReplicas().stream()
                .filter(states.replies()::containsKey)
                .toList();
    }

    /** Describes the replicas that have not answered. */
    Optional<String> describeSilentReplicas() {
        Map<NodeConfig, String> failures = new LinkedHashMap<>(states.failures());
        failures.keySet().retainAll(client.listReplicas());
        return failures.isEmpty()
                ? Optional.empty()
                : Optional.of(new NodeReplies<>(Map.of(), failures).describeFailures());
    }

    /**
     * Fences the nodes that have answered, and returns the site as its fenced replicas show it. A fenced node confirms
     * no change of the configuration, so they have every complete one.
     */
    OldSite fenceNodes() {
        SiteMonitor.Generation request = new SiteMonitor.Generation(generation);
        client.withTimeout(SiteClient.OPTIONAL_NODE_TIMEOUT)
                .callNodes(List.copyOf(states.replies().keySet()), SiteMonitor.FENCE, request);
        // Another process of a node's host may have stored a newer configuration, which its first fence then lacks.
        NodeReplies<SiteState> fenced = client.pollNodes(
                listAnsweringReplicas(),
                SiteMonitor.FENCE,
                request,
                state -> state.role() == SiteFile.Role.FENCED || state.generation() > generation);
        Map<NodeConfig, String> failures = new LinkedHashMap<>(states.failures());
        failures.putAll(fenced.failures());
        Optional<ConfigFiles> fencedFiles = readNewestFiles(client, fenced.replies());
        if (fencedFiles.isEmpty()) {
            fenced.replies().keySet().forEach(node -> failures.put(node, "its configuration is unavailable"));
        }
        OldSite site = new OldSite(
                client, new NodeReplies<>(fenced.replies(), failures), fencedFiles.or(() -> files), generation);
        site.requireNoSuccessor();
        return site;
    }

    /** Returns whether {@link #files} has every complete change: two replicas of one partition know them all. */
    boolean hasAllChanges() {
        return files.filter(found -> states.replies().values().stream()
                                .noneMatch(state -> state.ordinal().follows(found.toOrdinal())))
                        .isPresent()
                && !ConfigBallot.findPartitionsWithQuorum(states.replies().keySet())
                        .isEmpty();
    }

    /** Makes a concurrent promotion of this site fail, or returns why it cannot. Throws if one has finished. */
    Optional<String> abortPromotion() {
        ConfigOperations.AcceptedFiles latest;
        try {
            latest = client.withNodes(listAnsweringReplicas())
                    .startBallot(0)
                    .findLatestFiles()
                    .orElseThrow();
        } catch (OperationException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
        if (!isOfLaterGeneration(latest.files())) {
            return Optional.empty();
        }
        if (latest.stored()) {
            throw new OperationException(SUCCESSOR_CAUSE);
        }
        return Optional.of("a promotion of the other site is in its last step, so finish that one");
    }

    private boolean isOfLaterGeneration(ConfigFiles otherFiles) {
        return SiteFile.find(otherFiles).orElseThrow().generation() > generation;
    }

    private Optional<SiteFile> findSiteFile() {
        return files.flatMap(SiteFile::find).filter(site -> site.generation() == generation);
    }

    private void requireNoSuccessor() {
        if (states.replies().values().stream().anyMatch(state -> state.generation() > generation)
                || files.filter(this::isOfLaterGeneration).isPresent()) {
            throw new OperationException(SUCCESSOR_CAUSE);
        }
    }

    private static Optional<ConfigFiles> readNewestFiles(SiteClient client, Map<NodeConfig, SiteState> states) {
        return client.listReplicas().stream()
                .filter(states::containsKey)
                .sorted(comparing((NodeConfig node) ->
                                requireNonNull(states.get(node)).ordinal())
                        .reversed())
                .map(node -> client.callNodes(List.of(node), ConfigOperations.READ, ConfigOrdinal.NONE)
                        .replies()
                        .get(node))
                .filter(Objects::nonNull)
                .findFirst();
    }
}
