package com.wakefield.wex.cli.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.wakefield.wex.admin.AdminServer;
import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.ConfigService;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.config.text.LockFile;
import com.wakefield.wex.launcher.LoopbackPorts;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the admin ports of a cluster of two partitions, each node with its own copy of the cluster directory. */
class ConfigDistributionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String GATEWAY = "gateway-0";
    private static final MatcherStatuses NO_MATCHERS = new MatcherStatuses(new NodeReplies<>(Map.of(), Map.of()));
    private static final int NEXT_DAY = 2027_01_11;

    @TempDir
    private Path root;

    private final Map<String, TestHost> hostsByName = new LinkedHashMap<>();
    private ConfigVersion original;

    @BeforeEach
    void startCluster() throws IOException {
        List<NodeConfig> nodes = NodePlanner.planNodes(
                new NodeCounts(2, 1, 0, List.of()), List.of("127.0.0.1"), LoopbackPorts.findFreeRange(40));
        ClusterFile file = new ClusterFile(2027_01_08, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, nodes);
        ClusterDirectory.create(root.resolve("original"), file, Listings.generate(2), 1, 1);
        original = new ConfigStore(root.resolve("original")).loadVersion();
        for (NodeConfig node : nodes) {
            copyDirectory(node.name());
            startHost(node.name());
        }
        hostsByName.values().forEach(TestHost::takeVersion);
    }

    @AfterEach
    void stopCluster() {
        hostsByName.values().forEach(TestHost::stopLoop);
    }

    @Test
    void shouldApplyAndStoreAChangeOnEveryHost() throws IOException {
        publishChange("operator", draft -> addListing(draft, "NEW")).requireComplete();

        hostsByName.forEach((name, host) -> {
            assertThat(listSymbols(host.versions.remove().config())).contains("NEW");
            assertThat(listSymbols(ClusterDirectory.load(root.resolve(name)))).contains("NEW");
        });
        assertThat(Files.getPosixFilePermissions(root.resolve(GATEWAY).resolve(CredentialsFile.NAME)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void shouldStartANodeWithTheChangesThatItMissedEvenIfAPartitionIsDown() throws IOException {
        stopHosts(GATEWAY, "replica-0-0");
        publishChange("operator", draft -> addListing(draft, "NEW")).requireComplete();
        stopHosts("replica-0-1", "replica-1-0", "replica-1-1", "replica-1-2");

        startHost("replica-0-0");

        assertThat(listSymbols(startHost(GATEWAY).takeVersion().config())).contains("NEW");
    }

    @Test
    void shouldKeepAnotherOperatorsChangeWhenTheDirectoryIsOutdated() throws IOException {
        publishChange("operator-1", draft -> addListing(draft, "FIRST")).requireComplete();
        publishChange("operator-2", draft -> addListing(draft, "SECOND")).requireComplete();

        assertThat(listSymbols(ClusterDirectory.load(root.resolve(GATEWAY)))).contains("FIRST", "SECOND");
    }

    @Test
    void shouldRepeatAChangeThatAnotherHasOvertakenWithoutApplyingItsFirstDraft() throws IOException {
        try (AdminClient other = createClient(copyDirectory("other"))) {
            publishChange(
                            "operator",
                            interleave(
                                    () -> other.publishConfig(draft -> addListing(draft, "FIRST"))
                                            .requireComplete(),
                                    draft -> addListing(draft, "SECOND")))
                    .requireComplete();
        }

        TestHost gateway = hostsByName.get(GATEWAY);
        assertThat(listSymbols(gateway.takeVersion().config()))
                .contains("FIRST")
                .doesNotContain("SECOND");
        assertThat(listSymbols(gateway.takeVersion().config())).contains("FIRST", "SECOND");
    }

    @Test
    void shouldApplyNoDraftThatHasLostItsReservation() throws IOException {
        try (AdminClient other = createClient(copyDirectory("other"))) {
            publishChange(
                            "operator",
                            interleave(
                                    () -> other.callNodes(
                                            original.config().nodes(),
                                            ConfigOperations.RESERVE,
                                            new ConfigOperations.Revision(1L << 50)),
                                    draft -> {}))
                    .requireComplete();
        }

        assertThat(hostsByName.get(GATEWAY).takeVersion().getRevision()).isGreaterThan(1L << 50);
    }

    @ParameterizedTest
    @ValueSource(ints = {NEXT_DAY, NEXT_DAY + 1})
    void shouldBeginOnlyOneDayWhenTwoCommandsOverlap(int lateDate) throws IOException {
        try (AdminClient early = createClient(copyDirectory("early"));
                AdminClient late = new AdminClient(
                        new ConfigStore(copyDirectory("late")).loadVersion(),
                        original.operators().get(0),
                        TIMEOUT,
                        day -> true)) {
            late.getConfig();
            early.publishNextDay(NEXT_DAY, draft -> beginDay(draft, NEXT_DAY)).requireComplete();

            Throwable failure = catchThrowable(() -> late.publishNextDay(lateDate, draft -> beginDay(draft, lateDate))
                    .requireComplete());

            assertThat(failure == null).as("failure: %s", failure).isEqualTo(lateDate == NEXT_DAY);
        }
        assertEveryHostBeganOnlyTheNextDay();
    }

    @Test
    void shouldPlanTheNextDayAgainAfterAFenceAndReportItToALaterFence() throws IOException {
        try (AdminClient scheduler = createClient(copyDirectory("scheduler"));
                AdminClient other = createClient(copyDirectory("other"))) {
            List<String> steps = new ArrayList<>();
            scheduler
                    .publishNextDay(
                            NEXT_DAY,
                            interleave(
                                    () -> steps.add(
                                            "fence " + other.fenceNextDay().tradingDay()),
                                    draft -> {
                                        steps.add("plan");
                                        beginDay(draft, NEXT_DAY);
                                    }))
                    .requireComplete();

            assertThat(steps).containsExactly("fence " + original.config().tradingDay(), "plan", "plan");
            assertThat(other.fenceNextDay().tradingDay()).isEqualTo(NEXT_DAY);
        }
    }

    @Test
    void shouldNotPutTheOldDayBack() throws IOException {
        try (AdminClient scheduler = createClient(copyDirectory("scheduler"))) {
            Runnable nextDay = () -> scheduler
                    .publishNextDay(NEXT_DAY, draft -> beginDay(draft, NEXT_DAY))
                    .requireComplete();

            assertThatThrownBy(() -> publishChange("operator", interleave(nextDay, draft -> addListing(draft, "NEW"))))
                    .hasMessageContaining("for another trading day");
            scheduler.callNodes(
                    original.config().nodes(),
                    ConfigOperations.STORE,
                    new ConfigFiles(1L << 50, original.files().textsByName()));
        }
        assertEveryHostBeganOnlyTheNextDay();
    }

    @Test
    void shouldBeginTheNextDayFromAChangeThatHasOvertakenIt() throws IOException {
        try (AdminClient scheduler = createClient(copyDirectory("scheduler"));
                AdminClient other = createClient(copyDirectory("other"))) {
            scheduler
                    .publishNextDay(
                            NEXT_DAY,
                            interleave(
                                    () -> other.publishConfig(draft -> addListing(draft, "NEW"))
                                            .requireComplete(),
                                    draft -> beginDay(draft, NEXT_DAY)))
                    .requireComplete();
        }

        ClusterConfig config = ClusterDirectory.load(root.resolve(GATEWAY));
        assertThat(config).isEqualTo(ClusterDirectory.load(root.resolve("scheduler")));
        assertThat(config.tradingDay()).isEqualTo(NEXT_DAY);
        assertThat(listSymbols(config)).contains("NEW");
    }

    @Test
    void shouldFinishADayThatWasChosenBeforeItsCommandAndAllReplicasDied() throws IOException {
        List<NodeConfig> replicas = original.config().getNodes(NodeKind.REPLICA);
        try (AdminClient client = createClient(copyDirectory("scheduler"))) {
            client.callNodes(replicas, ConfigOperations.RESERVE, new ConfigOperations.Revision(1));
            client.callNodes(
                    replicas,
                    ConfigOperations.ACCEPT,
                    client.getStore().editFiles(original.files(), 1, draft -> beginDay(draft, NEXT_DAY)));
            replicas.forEach(replica -> stopHosts(replica.name()));
            replicas.stream().map(replica -> startHost(replica.name())).toList().forEach(TestHost::takeVersion);

            assertThatThrownBy(() -> client.publishNextDay(NEXT_DAY + 1, draft -> beginDay(draft, NEXT_DAY + 1)))
                    .hasMessageContaining("'wex admin next-day " + NEXT_DAY + "' has not finished");
            client.publishNextDay(NEXT_DAY, draft -> beginDay(draft, NEXT_DAY)).requireComplete();
        }
        assertEveryHostBeganOnlyTheNextDay();
    }

    @Test
    void shouldNeitherApplyNorServeUnpublishedEditsAfterARestart() throws IOException {
        Path path = root.resolve("replica-0-0");
        addListing(ClusterDirectory.open(path), "EDITED");
        Files.writeString(
                path.resolve(CredentialsFile.NAME),
                "99,member-1,native,unpublished,A2B3C4D5E6F7G8H9J2K3L4M5N6\n",
                StandardOpenOption.APPEND);
        stopHosts("replica-0-0");

        assertThat(startHost("replica-0-0").takeVersion().config()).isEqualTo(original.config());
        try (AdminClient client = createClient(path)) {
            assertThatThrownBy(() -> client.publishConfig(draft -> {})).hasMessageContaining("symbols.csv: differs");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRecognizeAReplacedEditWithoutAPublishedCopy(boolean isEdited) throws IOException {
        Path path = copyDirectory("operator");
        if (isEdited) {
            addListing(ClusterDirectory.open(path), "EDITED");
        }
        publishChange("other", draft -> addListing(draft, "NEW")).requireComplete();

        try (AdminClient client = createClient(path)) {
            client.getConfig();
            Throwable failure = catchThrowable(
                    () -> client.publishLocalFiles(client.getStore().loadVersion(), NO_MATCHERS));

            assertThat(String.valueOf(failure)).contains(isEdited ? "repeat your edits" : "null");
        }
    }

    @Test
    void shouldFailToPublishEditsThatAnotherChangeHasReplaced() throws IOException {
        Path path = root.resolve(GATEWAY);
        addListing(ClusterDirectory.open(path), "EDITED");
        long revision = publishChange("other", draft -> {}).files().revision();
        Path keptFile = path.resolve("config.history/edits-before-" + revision).resolve(SymbolsFile.NAME);

        try (AdminClient client = createClient(path)) {
            assertThatThrownBy(() -> client.publishLocalFiles(client.getStore().loadVersion(), NO_MATCHERS))
                    .hasMessageContainingAll("repeat your edits", keptFile.toString());
            Files.copy(keptFile, path.resolve(SymbolsFile.NAME), StandardCopyOption.REPLACE_EXISTING);
            client.publishLocalFiles(client.getStore().loadVersion(), NO_MATCHERS)
                    .requireComplete();
        }

        assertThat(listSymbols(ClusterDirectory.load(root.resolve("replica-0-0"))))
                .contains("EDITED");
    }

    @Test
    void shouldServeCommandsWhileASuspendedProcessHoldsTheLockOfTheDirectory() {
        Path path = root.resolve("replica-0-0");
        LockFile lock =
                LockFile.tryAcquire(path.resolve("config.lock"), TIMEOUT).orElseThrow();
        // The lock is released after a timeout too, or stopping a node that waits for it would hang.
        try (lock) {
            assertTimeoutPreemptively(Duration.ofSeconds(120), () -> {
                try (AdminClient client = createClient(path)) {
                    Publication publication = client.publishConfig(draft -> addListing(draft, "NEW"));

                    assertThat(publication.nodes().failures()).isEmpty();
                    assertThat(listSymbols(
                                    hostsByName.get("replica-0-0").takeVersion().config()))
                            .contains("NEW");
                }
            });
        }

        assertThat(listSymbols(new ConfigStore(path).loadVersion().config())).contains("NEW");
    }

    @Test
    void shouldReportAPartitionThatMissedAChangeAndUpdateItWhenItReturns() throws IOException {
        stopHosts("replica-1-0", "replica-1-1", "replica-1-2");

        Publication publication = publishChange("operator", draft -> addListing(draft, "NEW"));

        assertThat(publication.missedPartitions()).containsExactly(1);
        assertThat(listSymbols(startHost("replica-1-0").takeVersion().config())).contains("NEW");
    }

    @Test
    void shouldChangeNothingThroughAMinorityOfEachPartition() {
        stopHosts("replica-0-0", "replica-0-1", "replica-1-0", "replica-1-1");

        assertThatThrownBy(() -> publishChange("operator", draft -> addListing(draft, "NEW")))
                .hasMessageContaining("nothing has changed");

        assertThat(listSymbols(ClusterDirectory.load(root.resolve("replica-0-2"))))
                .doesNotContain("NEW");
    }

    @Test
    void shouldRefuseToPublishAnEditedTradingDay() throws IOException {
        Path path = copyDirectory("operator");
        original.directory()
                .clusterFile()
                .withDay(original.config().day().createNextDay(2027_01_11))
                .write(path.resolve(ClusterFile.NAME));

        try (AdminClient client = createClient(path)) {
            assertThatThrownBy(() -> client.publishLocalFiles(new ConfigStore(path).loadVersion(), NO_MATCHERS))
                    .hasMessageContaining("only 'wex admin next-day'");
        }
    }

    @Test
    void shouldNeitherPublishNorOverwriteALocalEditUnasked() throws IOException {
        Path path = copyDirectory("operator");
        addListing(ClusterDirectory.open(path), "EDITED");

        try (AdminClient client = createClient(path)) {
            assertThatThrownBy(() -> client.publishConfig(draft -> {})).hasMessageContaining("symbols.csv: differs");
            client.publishLocalFiles(new ConfigStore(path).loadVersion(), NO_MATCHERS)
                    .requireComplete();
        }

        assertThat(listSymbols(ClusterDirectory.load(root.resolve(GATEWAY)))).contains("EDITED");
    }

    @Test
    void shouldNeitherConfirmNorRetryAChangeThatAFenceHasOvertaken() throws IOException {
        publishChange(
                        "operator",
                        draft -> new SiteFile(
                                        7,
                                        1,
                                        SiteFile.Role.ACTIVE,
                                        original.config().nodes())
                                .write(draft.path()))
                .requireComplete();
        try (AdminClient client = createClient(root.resolve("operator"))) {
            ConfigFiles fencedFiles = SiteFile.addFence(client.getVersion().files());
            Runnable fence = () -> client.callNodes(original.config().nodes(), ConfigOperations.STORE, fencedFiles);
            ConfigFiles lateFiles = new ConfigFiles(
                    fencedFiles.revision() + 1, client.getVersion().files().textsByName());

            assertThatThrownBy(() -> client.publishConfig(interleave(fence, draft -> addListing(draft, "NEW"))))
                    .hasMessageContaining("is a fenced site");
            assertThat(client.callNodes(original.config().nodes(), ConfigOperations.STORE, lateFiles)
                            .failures()
                            .values())
                    .hasSameSizeAs(original.config().nodes())
                    .allMatch(cause -> cause.contains("a promotion has overtaken"));
        }
        hostsByName
                .keySet()
                .forEach(name -> assertThat(new ConfigStore(root.resolve(name))
                                .loadPublishedVersion()
                                .getSiteRole())
                        .isEqualTo(SiteFile.Role.FENCED));
    }

    /** Returns an editor that first runs {@code concurrentCommand}, once. */
    private static Consumer<ClusterDirectory> interleave(
            Runnable concurrentCommand, Consumer<ClusterDirectory> editor) {
        Iterator<Runnable> remaining = List.of(concurrentCommand).iterator();
        return draft -> {
            remaining.forEachRemaining(Runnable::run);
            editor.accept(draft);
        };
    }

    private static void beginDay(ClusterDirectory draft, int tradingDay) {
        draft.clusterFile()
                .withDay(draft.readDay().createNextDay(tradingDay))
                .write(draft.path().resolve(ClusterFile.NAME));
    }

    private void assertEveryHostBeganOnlyTheNextDay() {
        hostsByName
                .values()
                .forEach(host -> assertThat(host.versions)
                        .extracting(version -> version.config().day())
                        .containsExactly(original.config().day().createNextDay(NEXT_DAY)));
    }

    private Publication publishChange(String directoryName, Consumer<ClusterDirectory> editor) throws IOException {
        try (AdminClient client = createClient(copyDirectory(directoryName))) {
            return client.publishConfig(editor);
        }
    }

    private AdminClient createClient(Path path) {
        return new AdminClient(
                new ConfigStore(path).loadPublishedVersion(),
                original.operators().get(0),
                TIMEOUT);
    }

    private Path copyDirectory(String name) throws IOException {
        original.files().write(root.resolve(name));
        Files.copy(root.resolve("original/cluster.secret"), root.resolve(name).resolve("cluster.secret"));
        return root.resolve(name);
    }

    private TestHost startHost(String name) {
        TestHost host = new TestHost(
                root.resolve(name), original.directory().clusterFile().getNode(name));
        hostsByName.put(name, host);
        return host;
    }

    private void stopHosts(String... names) {
        Arrays.stream(names).map(hostsByName::remove).forEach(TestHost::stopLoop);
    }

    private static void addListing(ClusterDirectory directory, String symbol) {
        List<Listing> listings = new ArrayList<>(directory.loadConfig().listings());
        listings.add(new Listing(symbol, 10_0000, 1, 0));
        SymbolsFile.write(directory.path().resolve(SymbolsFile.NAME), listings);
    }

    private static List<String> listSymbols(ClusterConfig config) {
        return config.listings().stream().map(Listing::symbol).toList();
    }

    private static final class TestHost {
        private final BlockingQueue<ConfigVersion> versions = new LinkedBlockingQueue<>();
        private final EventLoop loop = new EventLoop(new SystemPlatform());
        private final CompletableFuture<Void> run;
        private boolean stopped;

        TestHost(Path path, NodeConfig node) {
            AdminServer server = new AdminServer(loop, node.getEndpoint(Service.ADMIN));
            ConfigStore store = new ConfigStore(path);
            new ConfigService(
                    loop,
                    server,
                    store,
                    store.loadPublishedVersion(),
                    node,
                    version -> CompletableFuture.completedFuture(versions.add(version)),
                    endNs -> {});
            run = CompletableFuture.runAsync(() -> loop.runUntil(() -> stopped, 0), task -> new Thread(task).start());
        }

        ConfigVersion takeVersion() {
            return assertTimeoutPreemptively(TIMEOUT, () -> versions.take());
        }

        void stopLoop() {
            loop.execute(() -> stopped = true);
            run.join();
            loop.close();
        }
    }
}
