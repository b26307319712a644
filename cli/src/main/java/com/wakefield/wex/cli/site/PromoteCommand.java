package com.wakefield.wex.cli.site;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.site.SiteMonitor;
import com.wakefield.wex.admin.site.SiteMonitor.SiteState;
import com.wakefield.wex.cli.admin.AdminClient;
import com.wakefield.wex.cli.admin.AdminSubcommand;
import com.wakefield.wex.cli.admin.NodeReplies;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.EnumNames;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.replication.backup.JournalCut;
import com.wakefield.wex.replication.backup.OperatorFork;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.server.site.FencedNode;
import com.wakefield.wex.transport.Node;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wex cluster promote}. Each step leaves a state from which the command can be repeated. */
@Command(
        name = "promote",
        sortOptions = false,
        description = {
            "Makes the standby site of D the exchange, halted until 'wex admin resume --market', and prints what was lost.",
            "It first fences the old site and fetches its last entries. If all of that site's replicas answer, nothing is lost and open orders stay. The old site then becomes the standby. If the command is interrupted, repeat it."
        })
public final class PromoteCommand extends AdminSubcommand {
    /** A lost site sends no refusal, and the market is down while the command waits for it. */
    private static final Duration OLD_SITE_TIMEOUT = Duration.ofSeconds(3);

    @Option(
            names = "--old-site-is-fenced",
            description =
                    "States that members cannot reach the old site. Required if one of its replicas does not answer, or this site lags.")
    private boolean isOldSiteFenced;

    @Option(
            names = "--keep-open-orders",
            description = "Keeps the open orders after a loss too, although members may have canceled them in it.")
    private boolean keepsOpenOrders;

    @Override
    protected boolean acceptsPassiveSite() {
        return true;
    }

    @Override
    protected boolean acceptsLaterDay() {
        return true;
    }

    @Override
    protected void runCommand(AdminClient client) throws InterruptedException {
        SiteFile siteFile = client.getVersion()
                .site()
                .orElseThrow(
                        () -> new IllegalArgumentException(client.getDirectory().path() + " is not a standby site"));
        SiteClient site = new SiteClient(client, client.getConfig().nodes());
        if (siteFile.role() == SiteFile.Role.ACTIVE) {
            printProgress("this site is already active");
        } else {
            promoteSite(client, site, siteFile);
        }
        List<NodeConfig> servingNodes = site.nodes().stream()
                .filter(node -> node.kind().isReplicated() || node.kind() == NodeKind.GATEWAY)
                .toList();
        NodeReplies<NodeState> states = site.pollNodes(
                servingNodes, MaintenanceOperations.STATE, PromoteCommand::isServing, client.getTimeout());
        if (!site.listNodesWithoutQuorum(states.replies().keySet()).isEmpty()
                || states.replies().keySet().stream().noneMatch(node -> node.kind() == NodeKind.GATEWAY)) {
            throw new IllegalStateException(
                    "this site is active, but does not serve yet; repeat the command to wait again ("
                            + states.describeFailures() + ")");
        }
        if (!states.failures().isEmpty()) {
            printProgress("warning: " + states.describeFailures());
        }
        printProgress("members can cancel at this site; trading begins with 'wex admin resume --market'");
    }

    /** A replica that is not ready only verifies its logs, which takes time in proportion to the day. */
    private static boolean isServing(NodeState state) {
        return state.role() == Node.Role.PRIMARY
                || state.role() == Node.Role.BACKUP
                || (state.role() == Node.Role.UP && state.ready());
    }

    private void promoteSite(AdminClient client, SiteClient site, SiteFile siteFile) throws InterruptedException {
        site.waitForNodes(
                site.listReplicas(),
                SiteMonitor.QUERY,
                state -> true,
                Duration.ZERO,
                "nothing has changed, because a promotion needs every replica and FIX gateway of this site");
        Map<NodeConfig, JournalCut> oldCuts = fenceOldSite(client, site, siteFile);
        publishRole(client, SiteFile.Role.FENCED, false);
        Map<NodeConfig, JournalCut> cuts = site.waitForNodes(
                site.listReplicas(),
                FencedNode.READ_CUT,
                cut -> true,
                client.getTimeout(),
                "this site has not stopped following; repeat the command");
        List<SetHandover> handovers = new ArrayList<>();
        for (List<NodeConfig> replicas : site.listReplicaSets()) {
            String setName = client.getConfig().getReplicaSetName(replicas.get(0));
            handovers.add(SetHandover.completeJournal(
                    site, selectSet(cuts, setName), selectSet(oldCuts, setName), this::printProgress));
        }
        boolean lossless = handovers.stream().allMatch(SetHandover::lossless);
        List<JournalCut> allCuts =
                Stream.concat(cuts.values().stream(), oldCuts.values().stream()).toList();
        OperatorFork fork = new OperatorFork(
                OperatorFork.chooseRecoveryNumber(allCuts, 0, MILLISECONDS.toNanos(System.currentTimeMillis())),
                lossless || keepsOpenOrders,
                lossless,
                new SecureRandom().nextLong(),
                client.getOperatorName(),
                formatCommandLine());
        TextTable table = new TextTable("JOURNAL", "END_POSITION", "LOST");
        for (SetHandover handover : handovers) {
            site.callNode(handover.source(), FencedNode.APPEND_FORK, fork);
            table.addRow(handover.cut().replicaSet(), handover.cut().endPosition(), handover.describeLoss());
        }
        site.callNodes(site.listReplicas(), FencedNode.REQUIRE_FORK, fork);
        table.print(getOutput());
        getOutput().println("open orders are " + (fork.keepsOpenOrders() ? "kept" : "canceled"));
        getOutput().flush();
        publishRole(client, SiteFile.Role.ACTIVE, true);
    }

    /** Returns the journal ends of the old site's replicas that have stopped. */
    private Map<NodeConfig, JournalCut> fenceOldSite(AdminClient client, SiteClient site, SiteFile siteFile)
            throws InterruptedException {
        try (AdminClient oldClient = client.copyWithTimeout(isOldSiteFenced ? OLD_SITE_TIMEOUT : client.getTimeout())) {
            SiteClient oldSite = new SiteClient(oldClient, siteFile.otherNodes());
            Map<NodeConfig, SiteState> states = oldClient
                    .callNodes(oldSite.nodes(), SiteMonitor.QUERY, new Empty())
                    .replies();
            if (states.values().stream().anyMatch(state -> state.generation() > siteFile.generation())) {
                throw new IllegalStateException(
                        "nothing has changed, because the other site has replaced this one, which has yet to become its standby");
            }
            requireAllReplicas(
                    oldSite,
                    states.keySet(),
                    "nothing has changed, because the old site may still trade: no answer from ");
            if (!isOldSiteFenced
                    && siteFile.role() == SiteFile.Role.STANDBY
                    && states.values().stream().allMatch(state -> state.role() == SiteFile.Role.ACTIVE)) {
                site.waitForNodes(
                        site.listReplicas(),
                        MaintenanceOperations.STATE,
                        NodeState::ready,
                        client.getTimeout(),
                        "nothing has changed, because this site lags, and the market would be down until it has caught up");
            }
            Map<NodeConfig, SiteState> fenced = oldClient
                    .callNodes(List.copyOf(states.keySet()), SiteMonitor.FENCE, new Empty())
                    .replies();
            List<NodeConfig> fencedReplicas =
                    oldSite.listReplicas().stream().filter(fenced::containsKey).toList();
            Map<NodeConfig, JournalCut> cuts = oldSite.pollNodes(
                            fencedReplicas, FencedNode.READ_CUT, cut -> true, oldClient.getTimeout())
                    .replies();
            requireAllReplicas(
                    oldSite, cuts.keySet(), "the old site may be stopping, but no confirmation has come from ");
            if (siteFile.role() == SiteFile.Role.STANDBY && !cuts.isEmpty()) {
                ConfigOrdinal lastOrdinal = Collections.max(fencedReplicas.stream()
                        .map(node -> requireNonNull(fenced.get(node)).ordinal())
                        .toList());
                // Where only this host reaches the old site, its last changes of the configuration are lost.
                site.pollNodes(
                        site.listReplicas(),
                        SiteMonitor.QUERY,
                        state -> !lastOrdinal.follows(state.ordinal()),
                        oldClient.getTimeout());
            }
            // A journal of another day continues none of this site.
            int dayCounter = client.getConfig().day().dayCounter();
            return fenced.values().stream().allMatch(state -> state.ordinal().dayCounter() == dayCounter)
                    ? cuts
                    : Map.of();
        }
    }

    /** Without the operator's statement, a slow or missing replica must not turn a planned switch into a loss. */
    private void requireAllReplicas(SiteClient oldSite, Set<NodeConfig> answeringNodes, String failure) {
        List<NodeConfig> silentNodes = oldSite.listReplicas().stream()
                .filter(node -> !answeringNodes.contains(node))
                .toList();
        if (!isOldSiteFenced && !silentNodes.isEmpty()) {
            throw new IllegalStateException(failure + NodeConfig.formatNames(silentNodes)
                    + "; make sure that members cannot reach it, and repeat the command with --old-site-is-fenced");
        }
    }

    private static void publishRole(AdminClient client, SiteFile.Role role, boolean raisesGeneration) {
        client.publishConfig(draft -> {
                    SiteFile site =
                            SiteFile.find(ConfigFiles.read(draft.path())).orElseThrow();
                    if (site.role() == SiteFile.Role.ACTIVE
                            || (raisesGeneration && site.role() != SiteFile.Role.FENCED)) {
                        throw new IllegalStateException("this site has become " + EnumNames.format(site.role())
                                + " meanwhile; repeat the command");
                    }
                    // If both sites are promoted without contact, the later one wins when they meet.
                    long generation = raisesGeneration
                            ? Math.max(site.generation() + 1, System.currentTimeMillis())
                            : site.generation();
                    new SiteFile(generation, role, site.otherNodes()).write(draft.path());
                })
                .requireComplete();
    }

    private static Map<NodeConfig, JournalCut> selectSet(Map<NodeConfig, JournalCut> cuts, String setName) {
        Map<NodeConfig, JournalCut> selected = new LinkedHashMap<>(cuts);
        selected.values().removeIf(cut -> !cut.replicaSet().equals(setName));
        return selected;
    }
}
