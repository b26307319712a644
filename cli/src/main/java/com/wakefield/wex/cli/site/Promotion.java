package com.wakefield.wex.cli.site;

import com.wakefield.wex.admin.DeliveryOperations;
import com.wakefield.wex.admin.DeliveryOperations.Recovery;
import com.wakefield.wex.admin.DeliveryOperations.RecoveryProgress;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.admin.client.ConfigBallot;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.cli.site.SetHandover.Replicas;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.market.LostHistory;
import com.wakefield.wex.replication.backup.JournalCut;
import com.wakefield.wex.replication.backup.JournalEvidence;
import com.wakefield.wex.replication.backup.OperatorFork;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.server.site.FencedNode;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.node.Node;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes a standby site the exchange. It checks what it can, fences both sites, completes the journals, and commits with
 * one change of the configuration. Until then it has only copied entries, so either site can be promoted next.
 */
public record Promotion(OperatorClient client, Request request, PrintWriter output, Consumer<String> progress) {
    private static final String FLAG_ADVICE =
            "; to accept a loss, make sure that members cannot reach the old site, and add --old-site-is-fenced";

    /** The options of {@code wex cluster promote}, and its audit record. {@code timeout} applies to each step. */
    public record Request(
            boolean isOldSiteFenced,
            boolean keepsOpenOrders,
            Duration timeout,
            long commandId,
            String operatorName,
            String commandText) {}

    private record Sites(NewSite newSite, OldSite oldSite) {}

    /** The ballot whose revision is the new generation, and the files that it publishes. */
    private record Activation(ConfigBallot ballot, ConfigFiles files) {}

    /** Returns once members can cancel at the site, or throws an exception that says what to do. */
    public void promoteSite() {
        ConfigVersion version = client.readVersion();
        if (version.site().isEmpty()) {
            throw new IllegalArgumentException(version.directory().path() + " is not a standby site");
        }
        SiteClient caller = new SiteClient(client, List.of(), request.timeout());
        if (version.getSiteRole() == SiteFile.Role.ACTIVE) {
            progress.accept("this site is already active");
            runPhase(
                    "the other site may stay fenced, because ",
                    "; repeat the command",
                    () -> tryResumeStandby(caller, version));
        } else {
            Sites sites = runPhase("nothing has changed, because ", "", () -> checkSites(caller, version));
            Activation activation = runPhase(
                    "this site is not active, and the other may be fenced, because ",
                    "; repeat the command, or promote the other site",
                    () -> prepareActivation(sites));
            runPhase("this site may not be active, because ", "; repeat the command", () -> {
                sites.newSite().activateNodes(activation.ballot(), activation.files());
                return activation;
            });
        }
        NodeReplies<NodeState> states =
                waitUntilServing(caller.withNodes(client.readVersion().config().nodes()));
        waitForFixSessions(caller, client.readVersion());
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
            NodeReplies<NodeState> states = site.withTimeout(SiteClient.OPTIONAL_NODE_TIMEOUT)
                    .pollNodes(nodes, MaintenanceOperations.STATE, new Empty(), Promotion::isServing);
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

    /** A FIX session with void reports cancels its kept orders itself, which must precede the market's resumption. */
    private void waitForFixSessions(SiteClient caller, ConfigVersion version) {
        ClusterConfig config = version.config();
        LostHistories lostHistories = LostHistories.parse(version.files());
        if (!lostHistories.includesDay(config.day())) {
            return;
        }
        Recovery recovery = new Recovery(lostHistories.findMinRecoveryNumber(config.day()));
        SiteClient site = caller.withNodes(config.nodes()).withTimeout(SiteClient.OPTIONAL_NODE_TIMEOUT);
        Clock clock = client.getClock();
        long deadlineNs = clock.getMonotonicNs() + request.timeout().toNanos();
        for (int shard = 0; shard < config.getFixShardCount(); shard++) {
            while (site
                    .callNodes(config.getFixGateways(shard), DeliveryOperations.POLL_RECOVERY, recovery)
                    .replies()
                    .values()
                    .stream()
                    .noneMatch(RecoveryProgress::complete)) {
                if (clock.getMonotonicNs() > deadlineNs) {
                    throw new IllegalStateException("this site is active, but FIX shard " + shard
                            + " may still have orders to cancel; repeat the command before you resume the market");
                }
                clock.sleepUntil(clock.getMonotonicNs() + SiteClient.POLL_INTERVAL_NS);
            }
        }
    }

    /** A replica that is not ready only verifies its logs, which takes time in proportion to the day. */
    private static boolean isServing(NodeState state) {
        return state.role() == Node.Role.PRIMARY
                || state.role() == Node.Role.BACKUP
                || (state.role() == Node.Role.UP && state.ready());
    }

    /** Says in which state a failure of {@code phase} leaves the sites. */
    private static <T> T runPhase(String state, String advice, Supplier<T> phase) {
        try {
            return phase.get();
        } catch (OperationException e) {
            throw new OperationException(state + e.getMessage() + advice, e);
        }
    }

    /** A standby that an abandoned promotion has fenced follows again once this site has a later generation. */
    private boolean tryResumeStandby(SiteClient caller, ConfigVersion version) {
        OldSite otherSite = OldSite.queryNodes(
                caller.withTimeout(SiteClient.OPTIONAL_NODE_TIMEOUT),
                version.site().orElseThrow(),
                version.directory().path(),
                progress);
        if (!otherSite.isFenced()) {
            return false;
        }
        NewSite site = new NewSite(caller.withNodes(version.config().nodes()), version);
        ConfigBallot ballot = site.reserveActivation(version.files());
        if (!ballot.findLatestFiles().orElseThrow().stored()) {
            throw new OperationException("a change of this site's configuration has not finished");
        }
        otherSite.abortPromotion().ifPresent(cause -> {
            throw new OperationException(cause);
        });
        site.activateNodes(ballot, version.files());
        progress.accept("the other site becomes the standby again");
        return true;
    }

    /** Changes nothing but how far this site has followed the other. */
    private Sites checkSites(SiteClient caller, ConfigVersion version) {
        NewSite newSite = NewSite.queryNodes(caller, version, progress);
        OldSite oldSite = OldSite.queryNodes(
                caller, newSite.getSiteFile(), version.directory().path(), progress);
        requireWholeSite(newSite, oldSite, "the old site may still trade");
        ConfigFiles files = newSite.deriveFiles(oldSite, SiteFile.Role.STANDBY);
        boolean stopsTrading = !request.isOldSiteFenced() && oldSite.isActive();
        if (!isSameDay(files, version.files()) || (stopsTrading && version.getSiteRole() == SiteFile.Role.FENCED)) {
            newSite.publishFiles(files);
            newSite = NewSite.queryNodes(caller, client.readVersion(), progress);
        }
        MoldChannels.describeMissingChannels(
                        oldSite.client().nodes(), newSite.version().config().nodes())
                .ifPresent(progress);
        Optional<String> obstacle = newSite.findObstacle(files);
        if (!stopsTrading) {
            obstacle.ifPresent(cause -> progress.accept("warning: " + cause));
        } else if (obstacle.isPresent()) {
            throw new OperationException("this site could not serve everyone: " + obstacle.get());
        } else {
            SiteClient site = newSite.client();
            SiteClient.requireAll(
                    site.pollNodes(
                            site.listReplicas(),
                            MaintenanceOperations.STATE,
                            new Empty(),
                            state -> state.role() == Node.Role.STANDBY && state.ready()),
                    "this site lags or is repairing its logs, and the market would be down until it has caught up");
        }
        return new Sites(newSite, oldSite);
    }

    private Activation prepareActivation(Sites sites) {
        NewSite newSite = sites.newSite();
        SiteClient site = newSite.client();
        OldSite oldSite = sites.oldSite().fenceNodes();
        requireWholeSite(newSite, oldSite, "the old site has not confirmed the fence");
        ConfigFiles files = newSite.deriveFiles(oldSite, SiteFile.Role.FENCED);
        if (!isSameDay(files, newSite.version().files())) {
            throw new OperationException("the old site has begun another trading day meanwhile");
        }
        newSite.publishFiles(files);
        // Of two promotions in opposite directions, at least one reserves the other's site after the other has.
        ConfigBallot ballot = newSite.reserveActivation(files);
        Optional<String> conflict = oldSite.abortPromotion();
        conflict.ifPresent(this::allowLoss);
        boolean isExclusive = conflict.isEmpty();
        int dayCounter = files.toOrdinal().dayCounter();
        Replicas own = new Replicas(
                SiteClient.requireAll(
                        site.readEvidence(site.listReplicas(), dayCounter), "this site has not stopped following"),
                isExclusive && SiteFile.find(files).orElseThrow().wasActive());
        NodeReplies<JournalEvidence> oldJournals =
                site.readEvidence(oldSite.isCurrent() ? oldSite.listAnsweringReplicas() : List.of(), dayCounter);
        if (!oldJournals.failures().isEmpty()) {
            progress.accept("warning: the old site has not supplied all journals: " + oldJournals.describeFailures());
        }
        Replicas old = new Replicas(oldJournals.replies(), isExclusive && oldSite.wasActive());
        List<SetHandover> handovers = site.listReplicaSets().stream()
                .map(replicas -> newSite.version().config().getReplicaSetName(replicas.get(0)))
                .map(name -> SetHandover.completeJournal(site, own.selectSet(name), old.selectSet(name)))
                .toList();
        handovers.forEach(handover -> handover.lossCause()
                .ifPresent(cause -> allowLoss(handover.cut().replicaSet() + " may lack saved entries: " + cause)));
        OperatorFork fork = createFork(handovers, own, old, newSite.version().config(), files);
        List<String> sourceNames =
                handovers.stream().map(handover -> handover.source().name()).toList();
        SiteClient.requireAll(
                site.callNodes(
                        site.listReplicas(),
                        FencedNode.PREPARE_FORK,
                        new FencedNode.Preparation(ballot.getRevision(), fork, sourceNames)),
                "a replica has failed");
        printLoss(handovers, fork, oldSite.hasAllChanges() && (own.wasActive() || old.wasActive()));
        if (fork.lossless()) {
            return new Activation(ballot, files);
        }
        Instant now = Instant.EPOCH.plusNanos(client.getClock().getWallClockNs());
        return new Activation(
                ballot,
                LostHistories.appendRow(
                        files, LostHistory.create(newSite.version().config(), fork.recoveryNumber(), now)));
    }

    /** Without the operator's statement, a slow or missing replica must not turn a planned switch into a loss. */
    private void requireWholeSite(NewSite newSite, OldSite oldSite, String failure) {
        boolean isAbandonedSwitch = newSite.getSiteFile().wasActive() && !oldSite.wasActive();
        boolean isKnown = oldSite.hasAllChanges() && (isAbandonedSwitch || oldSite.wasActive());
        Optional<String> silentReplicas = oldSite.describeSilentReplicas();
        if (!isKnown || (!isAbandonedSwitch && silentReplicas.isPresent())) {
            allowLoss(failure + " (" + silentReplicas.orElse("its configuration is unavailable or outdated") + ")");
        }
    }

    /** Throws unless the operator has allowed a loss. */
    private void allowLoss(String cause) {
        if (!request.isOldSiteFenced()) {
            throw new OperationException(cause + FLAG_ADVICE);
        }
        progress.accept("warning: " + cause);
    }

    private OperatorFork createFork(
            List<SetHandover> handovers, Replicas own, Replicas old, ClusterConfig config, ConfigFiles files) {
        List<JournalEvidence> journals = Stream.concat(
                        own.journals().values().stream(), old.journals().values().stream())
                .toList();
        boolean lossless =
                handovers.stream().allMatch(handover -> handover.lossCause().isEmpty());
        int usedNumber = journals.stream()
                .mapToInt(JournalEvidence::highestRecoveryNumber)
                .reduce(
                        LostHistories.parse(files).findMinRecoveryNumber(config.day())
                                - config.getFirstRecoveryNumber(),
                        Math::max);
        // An unheard promotion of the other site can have chosen from the same clock value. If this site has followed
        // since, that one was lossless or is in its files.
        int skippedCount = lossless ? 0 : SiteFile.find(files).orElseThrow().wasActive() ? 2 : 1;
        List<JournalCut> cuts = Stream.concat(
                        journals.stream().map(JournalEvidence::cut),
                        handovers.stream().map(SetHandover::cut))
                .toList();
        return new OperatorFork(
                OperatorFork.chooseRecoveryNumber(
                                cuts, usedNumber, 0, client.getClock().getWallClockNs())
                        + skippedCount,
                lossless || request.keepsOpenOrders(),
                lossless,
                request.commandId(),
                request.operatorName(),
                request.commandText());
    }

    private void printLoss(List<SetHandover> handovers, OperatorFork fork, boolean keepsConfiguration) {
        TextTable table = new TextTable("JOURNAL", "END_POSITION", "LOST");
        handovers.forEach(handover ->
                table.addRow(handover.cut().replicaSet(), handover.cut().endPosition(), handover.describeLoss()));
        table.print(output);
        output.println(fork.keepsOpenOrders() ? "open orders are kept" : "open orders are canceled");
        if (!keepsConfiguration) {
            output.println("changes of the configuration that had not reached this site are lost, revocations too");
        }
        output.flush();
    }

    private static boolean isSameDay(ConfigFiles first, ConfigFiles second) {
        return first.toOrdinal().dayCounter() == second.toOrdinal().dayCounter();
    }
}
