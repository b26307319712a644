package com.wakefield.wex.cli.site;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.SiteMonitor;
import com.wakefield.wex.admin.SiteMonitor.SiteState;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.replication.backup.JournalCut;
import com.wakefield.wex.replication.backup.OperatorFork;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.server.site.FencedNode;
import com.wakefield.wex.transport.node.Node;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Makes a standby site the exchange. Each step leaves a state from which the promotion can be repeated. */
public record Promotion(OperatorClient client, Request request, PrintWriter output, Consumer<String> progress) {
    /** For a node that the promotion can do without. A lost one sends no refusal, and the market is down meanwhile. */
    private static final Duration OPTIONAL_NODE_TIMEOUT = Duration.ofSeconds(3);

    /** The options of {@code wex cluster promote}, and its audit record. {@code timeout} applies to each step. */
    public record Request(
            boolean isOldSiteFenced,
            boolean keepsOpenOrders,
            Duration timeout,
            long commandId,
            String operatorName,
            String commandText) {}

    /** Returns once members can cancel at the site, or throws an exception that says what to do. */
    public void promoteSite() {
        ConfigVersion version = client.getVersion();
        SiteFile siteFile = version.site()
                .orElseThrow(
                        () -> new IllegalArgumentException(version.directory().path() + " is not a standby site"));
        SiteClient site = new SiteClient(client, version.config().nodes(), request.timeout());
        if (siteFile.role() == SiteFile.Role.ACTIVE) {
            progress.accept("this site is already active");
        } else {
            activateSite(site, siteFile);
        }
        NodeReplies<NodeState> states = waitUntilServing(new SiteClient(client, site.nodes(), OPTIONAL_NODE_TIMEOUT));
        if (!states.failures().isEmpty()) {
            progress.accept("warning: " + states.describeFailures());
        }
        progress.accept(
                "members can cancel at this site; a promotion halts the market until 'wex admin resume --market'");
    }

    /** Waits for a quorum of each replica set and one gateway. The other nodes may be down or drained. */
    private NodeReplies<NodeState> waitUntilServing(SiteClient site) {
        List<NodeConfig> nodes = site.nodes().stream()
                .filter(node -> node.kind().isReplicated() || node.kind() == NodeKind.GATEWAY)
                .toList();
        long deadlineNs = client.getClock().getMonotonicNs() + request.timeout().toNanos();
        while (true) {
            NodeReplies<NodeState> states =
                    site.pollNodes(nodes, MaintenanceOperations.STATE, Promotion::isServing, site.timeout());
            Set<NodeConfig> servingNodes = states.replies().keySet();
            if (site.listNodesWithoutQuorum(servingNodes).isEmpty()
                    && servingNodes.stream().anyMatch(node -> node.kind() == NodeKind.GATEWAY)) {
                return states;
            }
            if (client.getClock().getMonotonicNs() > deadlineNs) {
                throw new IllegalStateException(
                        "this site is active, but does not serve yet; repeat the command to wait again ("
                                + states.describeFailures() + ")");
            }
        }
    }

    /** A replica that is not ready only verifies its logs, which takes time in proportion to the day. */
    private static boolean isServing(NodeState state) {
        return state.role() == Node.Role.PRIMARY
                || state.role() == Node.Role.BACKUP
                || (state.role() == Node.Role.UP && state.ready());
    }

    private void activateSite(SiteClient site, SiteFile siteFile) {
        site.waitForNodes(
                site.listReplicas(),
                SiteMonitor.QUERY,
                state -> true,
                Duration.ZERO,
                "nothing has changed, because a promotion needs every replica and FIX gateway of this site");
        Map<NodeConfig, JournalCut> oldCuts = fenceOldSite(site, siteFile);
        client.publishSite(Promotion::fenceSite);
        Map<NodeConfig, JournalCut> cuts = site.waitForNodes(
                site.listReplicas(),
                FencedNode.READ_CUT,
                cut -> true,
                site.timeout(),
                "this site has not stopped following; repeat the command");
        List<SetHandover> handovers = new ArrayList<>();
        for (List<NodeConfig> replicas : site.listReplicaSets()) {
            String setName = client.getVersion().config().getReplicaSetName(replicas.get(0));
            SetHandover handover =
                    SetHandover.completeJournal(site, selectSet(cuts, setName), selectSet(oldCuts, setName), progress);
            handover.extendPeers(site, selectSet(cuts, setName));
            handovers.add(handover);
        }
        boolean lossless = handovers.stream().allMatch(SetHandover::lossless);
        List<JournalCut> allCuts =
                Stream.concat(cuts.values().stream(), oldCuts.values().stream()).toList();
        OperatorFork fork = new OperatorFork(
                OperatorFork.chooseRecoveryNumber(allCuts, 0, client.getClock().getWallClockNs()),
                lossless || request.keepsOpenOrders(),
                lossless,
                request.commandId(),
                request.operatorName(),
                request.commandText());
        TextTable table = new TextTable("JOURNAL", "END_POSITION", "LOST");
        List<String> canceledSets = new ArrayList<>();
        for (SetHandover handover : handovers) {
            if (site.callNode(handover.source(), FencedNode.APPEND_FORK, fork).cancelsOpenOrders()) {
                canceledSets.add(handover.cut().replicaSet());
            }
            table.addRow(handover.cut().replicaSet(), handover.cut().endPosition(), handover.describeLoss());
        }
        site.callNodes(site.listReplicas(), FencedNode.REQUIRE_FORK, fork);
        table.print(output);
        output.println(describeOpenOrders(fork, canceledSets));
        output.flush();
        client.publishSite(this::raiseGeneration);
    }

    private static String describeOpenOrders(OperatorFork fork, List<String> canceledSets) {
        if (!fork.keepsOpenOrders()) {
            return "open orders are canceled";
        }
        return canceledSets.isEmpty()
                ? "open orders are kept"
                : "open orders are kept, but an interrupted promotion has canceled those of "
                        + String.join(", ", canceledSets);
    }

    /** Returns the journal ends of the old site's replicas that have stopped. */
    private Map<NodeConfig, JournalCut> fenceOldSite(SiteClient site, SiteFile siteFile) {
        SiteClient oldSite = new SiteClient(
                client, siteFile.otherNodes(), request.isOldSiteFenced() ? OPTIONAL_NODE_TIMEOUT : request.timeout());
        Map<NodeConfig, SiteState> states = oldSite.tryCallNodes(oldSite.nodes(), SiteMonitor.QUERY, new Empty())
                .replies();
        if (states.values().stream().anyMatch(state -> state.generation() > siteFile.generation())) {
            throw new IllegalStateException(
                    "nothing has changed, because the other site has replaced this one, which has yet to become its standby");
        }
        requireAllReplicas(
                oldSite, states.keySet(), "nothing has changed, because the old site may still trade: no answer from ");
        if (!request.isOldSiteFenced()
                && siteFile.role() == SiteFile.Role.STANDBY
                && states.values().stream().allMatch(state -> state.role() == SiteFile.Role.ACTIVE)) {
            site.waitForNodes(
                    site.listReplicas(),
                    MaintenanceOperations.STATE,
                    NodeState::ready,
                    site.timeout(),
                    "nothing has changed, because this site lags, and the market would be down until it has caught up");
        }
        Map<NodeConfig, SiteState> fenced = oldSite.tryCallNodes(
                        List.copyOf(states.keySet()), SiteMonitor.FENCE, new Empty())
                .replies();
        List<NodeConfig> fencedReplicas =
                oldSite.listReplicas().stream().filter(fenced::containsKey).toList();
        Map<NodeConfig, JournalCut> cuts = oldSite.pollNodes(
                        fencedReplicas, FencedNode.READ_CUT, cut -> true, oldSite.timeout())
                .replies();
        requireAllReplicas(oldSite, cuts.keySet(), "the old site may be stopping, but no confirmation has come from ");
        if (siteFile.role() == SiteFile.Role.STANDBY && !cuts.isEmpty()) {
            ConfigOrdinal lastOrdinal = Collections.max(fencedReplicas.stream()
                    .map(node -> requireNonNull(fenced.get(node)).ordinal())
                    .toList());
            // Where only this host reaches the old site, its last changes of the configuration are lost.
            site.pollNodes(
                    site.listReplicas(),
                    SiteMonitor.QUERY,
                    state -> !lastOrdinal.follows(state.ordinal()),
                    oldSite.timeout());
        }
        // A journal of another day continues none of this site.
        int dayCounter = client.getVersion().config().day().dayCounter();
        return fenced.values().stream().allMatch(state -> state.ordinal().dayCounter() == dayCounter) ? cuts : Map.of();
    }

    /** Without the operator's statement, a slow or missing replica must not turn a planned switch into a loss. */
    private void requireAllReplicas(SiteClient oldSite, Set<NodeConfig> answeringNodes, String failure) {
        List<NodeConfig> silentNodes = oldSite.listReplicas().stream()
                .filter(node -> !answeringNodes.contains(node))
                .toList();
        if (!request.isOldSiteFenced() && !silentNodes.isEmpty()) {
            throw new IllegalStateException(failure + NodeConfig.formatNames(silentNodes)
                    + "; make sure that members cannot reach it, and repeat the command with --old-site-is-fenced");
        }
    }

    private static SiteFile fenceSite(SiteFile site) {
        requireRole(site, site.role() != SiteFile.Role.ACTIVE);
        return site.withRole(SiteFile.Role.FENCED);
    }

    /** If both sites are promoted without contact, the later one wins when they meet. */
    private SiteFile raiseGeneration(SiteFile site) {
        requireRole(site, site.role() == SiteFile.Role.FENCED);
        long nowMs = NANOSECONDS.toMillis(client.getClock().getWallClockNs());
        return site.withRole(SiteFile.Role.ACTIVE).withGeneration(Math.max(site.generation() + 1, nowMs));
    }

    private static void requireRole(SiteFile site, boolean isExpected) {
        if (!isExpected) {
            throw new IllegalStateException(
                    "this site has become " + EnumNames.format(site.role()) + " meanwhile; repeat the command");
        }
    }

    private static Map<NodeConfig, JournalCut> selectSet(Map<NodeConfig, JournalCut> cuts, String setName) {
        Map<NodeConfig, JournalCut> selected = new LinkedHashMap<>(cuts);
        selected.values().removeIf(cut -> !cut.replicaSet().equals(setName));
        return selected;
    }
}
