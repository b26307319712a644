package com.wakefield.wex.system.storage;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.market.LostHistory;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.launcher.Launcher;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.system.QuickFixMember;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quickfix.ConfigError;
import quickfix.Message;
import quickfix.field.Side;

class StandbyIT extends DisasterTestBase {
    private static final String PROMOTE = "cluster promote --timeout 120 --dir ";
    private static final int SUBSCRIBER_COUNT = 20;
    private static final Pattern BOOK_SEQUENCE = Pattern.compile("BETA  \\w+  sequence (\\d+)");

    @AfterEach
    void stopStandby() {
        startWex("cluster stop --dir S").waitForExit();
    }

    @Test
    void shouldTradeOnAtTheStandbyAfterTheFirstSiteIsKilledAndMakeThatTheStandby() throws IOException, ConfigError {
        createCluster(CLUSTER + " --publishers 1 --relays 1 --standby-dir S --standby-base-port " + reservePorts());
        startWex("admin halt --market --dir S").expectFailure("S is a standby site");
        startWex("admin init-archive --dir S").expectFailure("has no archive_root");
        assertThat(fetchMetrics("S", NodeKind.REPLICA))
                .containsPattern("wex_standby_lag_seconds\\{kind=\"replica\",node=\"replica-0-0\",partition=\"0\"}");
        WexProcess subscriber = startWex("book BETA --dir D --watch --interval-ms 500");
        try (RecordingMember member = startMember("D", "S")) {
            List<Message> fixReports;
            try (QuickFixMember fixMember = startFixMember("D")) {
                WexProcess.waitUntil("the Logon", fixMember::isLoggedOn);
                fixMember.sendOrderUntilNotBusy("before", Side.BUY, 100);
                member.setTrading(true);
                member.waitForFills();
                waitForSite("S", "standby");
                // What is traded while the standby is down is lost with the first site.
                runWex("cluster stop --dir S");
                fixMember.sendOrderUntilNotBusy("lost", Side.BUY, 100);
                member.waitForFills();
                killNodes(findNodes(node -> node.has("pid")));
                fixReports = fixMember.getReports();
            }
            member.setTrading(false);
            loadConfig("S").nodes().forEach(node -> startWex("node --dir S --name " + node.name()));
            WexProcess.waitUntil("the standby's nodes", () -> listRoles("S").equals(Set.of("standby")));

            startWex(PROMOTE + "S").expectFailure("nothing has changed", "--old-site-is-fenced");
            assertThat(runWex(PROMOTE + "S --old-site-is-fenced"))
                    .containsPattern("partition-1 +\\d+ +anything after 2")
                    .contains("open orders are canceled");
            assertThat(startWex(PROMOTE + "S --old-site-is-fenced")
                            .expectSuccess()
                            .readErrors())
                    .contains("already active");
            WexProcess.waitUntil(
                    "both notices", () -> member.listReports(ReportType.NOTICE).size() == 2);
            subscriber.waitWhileRunning(() -> subscriber.readOutput().contains("BETA  halted"));
            runWex("admin resume --market --dir S");
            member.setTrading(true);
            member.waitForFills();
            assertThat(runWex("book BETA --dir S")).contains("9.00");

            assertThat(startWex("cluster start --dir D").expectSuccess().readErrors())
                    .contains("this is a standby site");
            assertThat(workingDirectory.resolve("D/data/void/replica-0-0")).isDirectory();
            member.waitForFills();
            assertSurvivingReportsAndNewIds(member, "S");
            assertThat(member.listSurvivingReports())
                    .hasSizeLessThan(member.listReports().size());
            assertFixSessionResets(fixReports, "S");
        }
        assertThat(runWex(PROMOTE + "D")).contains("open orders are kept");
    }

    @Test
    void shouldKeepOrVoidEveryReportAndMoveAllClientsWhenTheFirstSiteIsKilledUnderLoad()
            throws IOException, ConfigError {
        createCluster(CLUSTER + " --gateways 1 --publishers 1 --relays 1 --standby-dir S --standby-base-port "
                + reservePorts());
        WexProcess load = startOtherMembers();
        WexProcess subscriber = startWex("book BETA --dir D --watch --interval-ms 100");
        try (RecordingMember member = startMember("D", "S")) {
            List<Message> fixReports;
            try (QuickFixMember fixMember = startFixMember("D")) {
                WexProcess.waitUntil("the Logon", fixMember::isLoggedOn);
                fixMember.sendOrderUntilNotBusy("before", Side.BUY, 100);
                member.setTrading(true);
                load.waitWhileRunning(() -> Files.exists(workingDirectory.resolve("O/run.json")));
                subscriber.waitWhileRunning(() -> subscriber.readOutput().contains("BETA  trading"));
                member.waitForFills();
                List<JsonNode> nodes = findNodes(node -> node.has("pid"));
                IntStream.range(0, 100).forEach(count -> fixMember.sendOrder("during-" + count, Side.BUY, 100));
                killNodes(nodes);
                fixReports = fixMember.getReports();
            }

            assertThat(runWex(PROMOTE + "S --old-site-is-fenced")).contains("open orders are canceled");
            subscriber.waitWhileRunning(() -> subscriber.readOutput().contains("BETA  halted"));
            runWex("admin resume --market --dir S");
            member.waitForFills();
            subscriber.waitWhileRunning(() -> subscriber.readOutput().lastIndexOf("BETA  trading")
                    > subscriber.readOutput().lastIndexOf("BETA  halted"));
            load.waitWhileRunning(() -> readGauge("S", NodeKind.GATEWAY, "wex_native_connections") == 4
                    && readGauge("S", NodeKind.RELAY, "wex_feed_subscribers") == SUBSCRIBER_COUNT + 1);
            load.getHandle().destroyForcibly();

            assertThat(BOOK_SEQUENCE
                            .matcher(subscriber.readOutput())
                            .results()
                            .map(match -> Long.parseLong(match.group(1)))
                            .toList())
                    .isSorted();
            assertSurvivingReportsAndNewIds(member, "S");
            assertFixSessionResets(fixReports, "S");
        }
    }

    @Test
    void shouldFenceAnOldSiteThatOnlyMembersReachOnceOneHasBeenAtItsSuccessor() throws IOException {
        createCluster("--gateways 1 --sessions 4 --symbols symbols.csv --standby-dir S --standby-base-port "
                + reservePorts());
        // Each site now looks for the other at an address where nothing listens.
        for (String directory : List.of("D", "S")) {
            runWex("cluster stop --dir " + directory);
            ConfigStore store = new ConfigStore(workingDirectory.resolve(directory));
            ConfigVersion version = store.loadPublishedVersion();
            store.storeFiles(store.editFiles(version.files(), version.getRevision() + 1, draft -> {
                Path file = draft.path().resolve(SiteFile.NAME);
                TextFiles.write(file, TextFiles.read(file).replace("127.0.0.1", "127.0.0.2"));
            }));
        }
        runWex("cluster start --dir D");
        loadConfig("S").nodes().forEach(node -> startWex("node --dir S --name " + node.name()));
        WexProcess.waitUntil("the standby's nodes", () -> listRoles("S").equals(Set.of("standby")));
        runWex(PROMOTE + "S --old-site-is-fenced");

        try (RecordingMember member = startMember("S", "D")) {
            member.waitUntilCaughtUp();
            assertThat(listRoles("D")).contains("primary");
            runWex("cluster stop --dir S");

            waitForSite("D", "fenced");
        }
    }

    @Test
    void shouldLoseNothingInAnInterruptedPlannedSwitchUnderLoadOrInTheSwitchBack() throws IOException, ConfigError {
        createCluster(CLUSTER + " --standby-dir S --standby-base-port " + reservePorts());
        try (RecordingMember member = startMember("D", "S")) {
            member.setTrading(true);
            for (List<String> sites : List.of(List.of("D", "S"), List.of("S", "D"))) {
                String clOrdId;
                try (QuickFixMember fixMember = startFixMember(sites.get(0))) {
                    WexProcess.waitUntil("the Logon", fixMember::isLoggedOn);
                    clOrdId = fixMember.sendOrderUntilNotBusy("at-" + sites.get(0), Side.BUY, 100);
                    member.waitForFills();
                    for (String site : sites) {
                        killPromotionOnceFenced(sites.get(1), site);
                    }
                    assertThat(runWex(PROMOTE + sites.get(1)))
                            .containsPattern("fix-shard-0 +\\d+ +nothing")
                            .doesNotContain("anything")
                            .contains("open orders are kept");
                }
                runWex("admin resume --market --dir " + sites.get(1));
                assertThat(runWex("order enter --dir " + sites.get(1) + " --session 2 sell 100 ACME 10.00"))
                        .contains("filled");
                try (QuickFixMember fixMember = startFixMember(sites.get(1))) {
                    WexProcess.waitUntil(
                            "the fill of " + clOrdId,
                            () -> fixMember.getReports().stream()
                                    .anyMatch(report -> report.toString().contains("\u0001150=F")
                                            && report.toString().contains(clOrdId)));
                    assertThat(fixMember.getRejectsAndResets()).isEmpty();
                }
                waitForSite(sites.get(0), "standby");
            }
            member.waitForFills();
            assertSurvivingReportsAndNewIds(member, "D");
            assertThat(member.listSurvivingReports()).hasSameSizeAs(member.listReports());
            assertThat(member.listReports(ReportType.CANCELED)).isEmpty();
        }
    }

    @Test
    void shouldFollowTheConfigurationThroughFailoversAndDaysWhenAddedToARunningCluster() {
        createCluster("--sessions 4 --symbols symbols.csv --set reserved_orders=1000");
        runWex("cluster start --dir D --standby-dir S --standby-base-port " + reservePorts());
        runWex("admin close --dir D");
        runWex("admin next-day --dir D --partitions 2 "
                + ClusterDay.parseDate(loadClusterConfig().tradingDay()).plusDays(1));
        WexProcess.waitUntil(
                "the new day at the standby",
                () -> loadConfig("S").day().equals(loadClusterConfig().day()));
        runWex("cluster start --dir S");
        runWex("admin open --dir D");
        runWex("admin list-symbol --dir D NEWCO 5.00");
        runWex("admin handover --dir D --partition 0");
        enterFirstOrder("order enter --dir D --session 1 buy 100 NEWCO 5.00");

        // The old site still runs, and this flag only spares the checks.
        assertThat(runWex(PROMOTE + "S --old-site-is-fenced"))
                .containsPattern("partition-1 +\\d+ +nothing")
                .contains("open orders are kept");
        runWex("admin resume --market --dir S");

        assertThat(runWex("order enter --dir S --session 2 sell 100 NEWCO 5.00"))
                .contains("filled");
        waitForSite("D", "standby");
        startWex("admin open --dir D").expectFailure("D is a standby site");
        startWex("order enter --dir D --session 1 buy 100 NEWCO 5.00").expectFailure("D is a standby site");
    }

    @Test
    void shouldNotGiveANewMemberASessionWhoseConfigurationWasLost() {
        createCluster("--partitions 1 --gateways 1 --sessions 2 --symbols symbols.csv");
        ConfigStore store = new ConfigStore(workingDirectory.resolve("D"));
        ConfigFiles earlierFiles = store.loadPublishedVersion().files();
        runWex("admin add-member --dir D lost --accounts native");
        List<Integer> lostSessions = listSessions("lost");
        runWex("cluster stop --dir D");
        store.storeFiles(LostHistories.appendRow(
                new ConfigFiles(store.loadPublishedVersion().getRevision() + 1, earlierFiles.textsByName()),
                LostHistory.create(loadConfig("D"), 1, Instant.now())));
        // Both commands then report that the matchers have a session which the files lack.
        startWex("cluster start --dir D").waitForExit();
        // Two replicas can store a change, but elect no primary after a cold start.
        runWex("cluster stop --dir D");
        List<WexProcess> replicas = Stream.of(0, 1)
                .map(index -> startWex("node --dir D --name replica-0-" + index))
                .toList();
        WexProcess.waitUntil(
                "two replicas",
                () -> replicas.stream().allMatch(node -> node.toString().contains("starting replica")));
        startWex("admin add-member --dir D newcomer --accounts native --timeout 3")
                .expectFailure("partition");
        assertThat(listSessions("newcomer")).isEmpty();
        runWex("cluster stop --dir D");
        startWex("cluster start --dir D").waitForExit();

        startWex("admin add-member --dir D newcomer --accounts native").waitForExit();

        assertThat(listSessions("newcomer")).isNotEmpty().doesNotContainAnyElementsOf(lostSessions);
    }

    private List<Integer> listSessions(String member) {
        return loadConfig("D").accounts().stream()
                .filter(account -> account.member().equals(member))
                .map(Account::session)
                .toList();
    }

    /** Starts a load of all native sessions but the first, and of subscribers, that outlasts the test. */
    private WexProcess startOtherMembers() throws IOException {
        copyClusterDirectory("L");
        Path file = workingDirectory.resolve("L").resolve(CredentialsFile.NAME);
        CredentialsFile.write(
                file,
                CredentialsFile.read(file).stream()
                        .filter(account -> account.session() != 1)
                        .toList());
        return startWex(
                "load --dir L --output O --profile steady --rate 5000 --seconds 600 --timeout 600 --no-warm-up --subscribers "
                        + SUBSCRIBER_COUNT);
    }

    /**
     * Kills the command that promotes {@code directory} once {@code fencedDirectory} has stored its fence. Its standard
     * output is a full pipe, so it cannot get past the table that precedes its last step.
     */
    private void killPromotionOnceFenced(String directory, String fencedDirectory) throws IOException {
        Path errorFile = Files.createTempFile(workingDirectory, "wex", ".err");
        ProcessBuilder builder = Launcher.createProcessBuilder((PROMOTE + directory).split(" "))
                .directory(workingDirectory.toFile())
                .redirectError(errorFile.toFile());
        List<String> command = new ArrayList<>(
                List.of("bash", "-c", "dd if=/dev/zero of=/dev/stdout bs=1 oflag=nonblock; exec \"$@\"", "bash"));
        command.addAll(builder.command());
        builder.environment().put("WEX_JAVA_OPTS", WexProcess.JAVA_OPTIONS);
        Process promotion = builder.command(command).start();
        try {
            Path siteFile = workingDirectory.resolve(fencedDirectory).resolve(SiteFile.NAME);
            WexProcess.waitUntil(
                    "the fence of " + fencedDirectory,
                    () -> !promotion.isAlive() || TextFiles.read(siteFile).contains("fenced"));
            assertThat(promotion.isAlive()).as(() -> TextFiles.read(errorFile)).isTrue();
        } finally {
            promotion.toHandle().destroyForcibly();
            promotion.onExit().join();
        }
    }

    /** Waits until every node in {@code directory} is ready in {@code role}. */
    private void waitForSite(String directory, String role) {
        WexProcess.waitUntil(
                directory + " as " + role,
                () -> listNodes(directory).allMatch(hasField("role", role).and(hasField("ready", true))));
    }

    private Set<String> listRoles(String directory) {
        return listNodes(directory).map(node -> node.get("role").asText()).collect(toSet());
    }

    private Stream<JsonNode> listNodes(String directory) {
        return parseJson(runWex("cluster status --json --dir " + directory))
                .get("nodes")
                .valueStream();
    }

    private double readGauge(String directory, NodeKind kind, String name) throws IOException {
        return sumMetric(fetchMetrics(directory, kind), name);
    }

    /** Returns the metrics of the first node of {@code kind}. */
    private String fetchMetrics(String directory, NodeKind kind) throws IOException {
        return fetchMetrics(loadConfig(directory)
                .getNodes(kind)
                .get(0)
                .getEndpoint(Service.HTTP)
                .toString());
    }
}
