package com.wakefield.wex.simulator.site;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.market.StartOfDayFile;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.simulator.LedgerChecker;
import com.wakefield.wex.simulator.LedgerMember;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Endpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Two sites 40 ms apart, and members that have the addresses of both and never stop sending requests. */
final class DisasterScenario {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final long ONE_WAY_DELAY_NS = MILLISECONDS.toNanos(20);
    private static final long MAX_REQUEST_INTERVAL_NS = MILLISECONDS.toNanos(20);

    /** Seeds beyond those of the tests, for a campaign: {@code -Dwex.disaster.seed.offset=N}. */
    private static final long SEED_OFFSET = Long.getLong("wex.disaster.seed.offset", 0);

    private final Simulation simulation;
    private final RunLog log;
    private final RandomGenerator random;
    private final List<SimulatedSite> sites = new ArrayList<>();
    private final List<Receipt> receipts = new ArrayList<>();
    private List<LedgerMember> members = List.of();
    private LedgerChecker checker = new LedgerChecker();
    private boolean isSending = true;

    /** A sequenced report as a member got it. */
    record Receipt(LedgerMember.StreamKey stream, long sequence, ReportType type, Reason reason, long timestampNs) {}

    private DisasterScenario(
            Simulation simulation, RunLog log, boolean hasStandby, UnaryOperator<RunParameters> parameterEditor) {
        this.simulation = simulation;
        this.log = log;
        this.random = simulation.getRandom();
        RunParameters parameters =
                parameterEditor.apply(RunParameters.draw(random)).withSetting("sync_before_ack", "true");
        List<Account> accounts = Accounts.generate(parameters.sessionCount(), 0, random).stream()
                .filter(account -> !account.protocol().isFix())
                .toList();
        ClusterConfig template = new ClusterConfig(
                        SimulatedCluster.TRADING_DAY,
                        parameters.settings(),
                        SimulatedSite.planNodes("a", parameters),
                        Listings.assignPartitions(
                                Listings.generate(parameters.symbolCount()),
                                parameters.nodeCounts().partitions()),
                        accounts,
                        "cluster-secret")
                .withDay(new ClusterDay(1, 1, SimulatedCluster.TRADING_DAY));
        for (String name : List.of("a", "b")) {
            boolean isFirst = sites.isEmpty();
            SiteFile siteFile = new SiteFile(
                    1,
                    1,
                    isFirst ? SiteFile.Role.ACTIVE : SiteFile.Role.STANDBY,
                    SimulatedSite.planNodes(isFirst ? "b" : "a", parameters));
            sites.add(new SimulatedSite(
                    simulation,
                    name,
                    template,
                    parameters,
                    Optional.of(siteFile).filter(unused -> hasStandby)));
        }
        for (SiteNode first : sites.get(0).getNodes()) {
            for (SiteNode second : sites.get(1).getNodes()) {
                simulation
                        .getNetwork()
                        .getLink(first.getName(), second.getName())
                        .setFixedDelayNs(ONE_WAY_DELAY_NS);
                simulation
                        .getNetwork()
                        .getLink(second.getName(), first.getName())
                        .setFixedDelayNs(ONE_WAY_DELAY_NS);
            }
        }
    }

    /**
     * Starts the first site, and the second as its standby if {@code hasStandby}. After {@code script}, each member
     * must have exactly the reports of the site that is then {@linkplain #getActiveSite active}.
     */
    static void runScript(long seed, boolean hasStandby, Consumer<DisasterScenario> script) {
        runScript(seed, hasStandby, parameters -> parameters, script);
    }

    static void runScript(
            long seed,
            boolean hasStandby,
            UnaryOperator<RunParameters> parameterEditor,
            Consumer<DisasterScenario> script) {
        try (Simulation simulation = new Simulation(seed + SEED_OFFSET)) {
            RunLog log = new RunLog(Boolean.getBoolean("wex.disaster.trace") ? System.out::println : null);
            log.capture(simulation, () -> {
                DisasterScenario scenario = new DisasterScenario(simulation, log, hasStandby, parameterEditor);
                scenario.replaceMembers();
                scenario.sendRequest();
                scenario.waitForSite(scenario.getActiveSite(), SiteFile.Role.ACTIVE);
                if (hasStandby) {
                    scenario.waitForSite(scenario.getOtherSite(), SiteFile.Role.STANDBY);
                }
                scenario.waitForAcceptances();
                script.accept(scenario);
                scenario.compareLedgers();
            });
        }
    }

    Simulation getSimulation() {
        return simulation;
    }

    RunLog getLog() {
        return log;
    }

    SimulatedSite getActiveSite() {
        return sites.get(0);
    }

    SimulatedSite getOtherSite() {
        return sites.get(1);
    }

    List<LedgerMember> getMembers() {
        return members;
    }

    List<Receipt> getReceipts() {
        return receipts;
    }

    /** Returns the reports that a notice has voided. */
    List<Receipt> listVoidReceipts() {
        return receipts.stream()
                .filter(receipt -> members.stream()
                        .map(member -> member.getReportsByStream().get(receipt.stream()))
                        .noneMatch(reports -> reports != null && reports.containsKey(receipt.sequence())))
                .toList();
    }

    /** Starts members on the active site's trading day, and forgets those of an earlier one. */
    void replaceMembers() {
        members.forEach(LedgerMember::crash);
        receipts.clear();
        checker = new LedgerChecker();
        ClusterConfig config = getActiveSite().getConfig();
        members = Stream.of(AccessProtocol.NATIVE, AccessProtocol.DROP_COPY)
                .flatMap(protocol -> config.getAccounts(protocol).stream())
                .map(account -> new LedgerMember(simulation, config, account, this::listGateways, this::onReport))
                .toList();
        members.forEach(LedgerMember::start);
    }

    /** Makes the active site begin the next trading day, with new members. */
    void beginNextDay() {
        beginLaterDay(1);
    }

    /** Like {@link #beginNextDay}, with a date that is {@code dayCount} days later. */
    void beginLaterDay(int dayCount) {
        members.forEach(LedgerMember::crash);
        try (SimulatedOperator operator = new SimulatedOperator(getActiveSite(), step -> {})) {
            assertThat(operator.tryChangeConfig(files -> deriveLaterDay(files, dayCount)))
                    .isTrue();
        }
        waitUntil(
                () -> getActiveSite().getNodes(NodeKind.GATEWAY).stream()
                        .allMatch(node -> node.isReadyAs(SiteFile.Role.ACTIVE)),
                () -> "the next day");
        replaceMembers();
        waitForAcceptances();
    }

    static ConfigFiles deriveNextDay(ConfigFiles oldFiles) {
        return deriveLaterDay(oldFiles, 1);
    }

    /** After a loss, the day is renumbered. Its start-of-day file then holds only the number. */
    private static ConfigFiles deriveLaterDay(ConfigFiles oldFiles, int dayCount) {
        Map<String, String> texts = new HashMap<>(oldFiles.textsByName());
        LostHistories.parse(oldFiles)
                .rows()
                .forEach(lost -> texts.put(StartOfDayFile.NAME, Integer.toString(lost.recoveryNumber() + 1)));
        ConfigFiles files = new ConfigFiles(oldFiles.revision(), texts);
        ClusterFile file = files.parseClusterFile(Path.of(""));
        LocalDate date = ClusterDay.parseDate(file.day().tradingDay()).plusDays(dayCount);
        return files.withClusterFile(
                file.withDay(file.day().createNextDay(Integer.parseInt(date.format(BASIC_ISO_DATE)))));
    }

    /** Records that the other site has become the exchange, and resumes its market. */
    void resumeAtOtherSite() {
        swapSites();
        resumeMarket();
    }

    void swapSites() {
        sites.add(sites.remove(0));
    }

    void resumeMarket() {
        waitForSite(getActiveSite(), SiteFile.Role.ACTIVE);
        try (SimulatedOperator operator = new SimulatedOperator(getActiveSite(), step -> {})) {
            operator.resumeMarket();
        }
    }

    /** Starts the nodes of {@code site} that are down, and waits until all are ready in {@code role}. */
    void waitForSite(SimulatedSite site, SiteFile.Role role) {
        site.startNodes();
        waitUntil(
                () -> site.getNodes().stream().allMatch(node -> node.isReadyAs(role)),
                () -> site.getNodes().stream()
                                .filter(node -> !node.isReadyAs(role))
                                .toList() + " ready as " + role);
    }

    /** Waits until further orders have been accepted. */
    void waitForAcceptances() {
        int startCount = receipts.size();
        waitUntil(
                () -> receipts.subList(startCount, receipts.size()).stream()
                                .filter(receipt -> receipt.type() == ReportType.ACCEPTED)
                                .count()
                        >= 10,
                () -> "orders accepted");
    }

    void waitUntil(BooleanSupplier condition, Supplier<String> description) {
        long deadlineNs = simulation.getNowNs() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulation.getNowNs() < deadlineNs).as(description).isTrue();
            simulation.runFor(Duration.ofMillis(20));
        }
    }

    private List<Endpoint> listGateways() {
        return Choices.rotate(
                random,
                sites.stream()
                        .flatMap(site -> site.getNodes(NodeKind.GATEWAY).stream())
                        .map(node -> node.getConfig().getEndpoint(Service.ORDER))
                        .toList());
    }

    private void sendRequest() {
        if (isSending) {
            Choices.pick(random, members).sendRandomRequest();
            simulation.schedule(random.nextLong(MAX_REQUEST_INTERVAL_NS), this::sendRequest);
        }
    }

    private void onReport(ReportDecoder report) {
        checker.checkIdsAreUnique(report);
        if (report.reportSequence() != 0) {
            receipts.add(new Receipt(
                    new LedgerMember.StreamKey(report.session(), report.partition()),
                    report.reportSequence(),
                    report.reportType(),
                    report.reason(),
                    report.timestampNs()));
        }
    }

    private void compareLedgers() {
        waitForAcceptances();
        isSending = false;
        simulation.runFor(Duration.ofSeconds(3));
        waitUntil(() -> members.stream().allMatch(LedgerMember::isCaughtUp), () -> "all members caught up");
        simulation.runFor(Duration.ofSeconds(1));
        SimulatedSite site = getActiveSite();
        for (int index = 0; index < NodeCounts.REPLICAS_PER_PARTITION; index++) {
            String suffix = "-" + index;
            LedgerChecker.compareLedgers(
                    members,
                    site.getNodes(NodeKind.REPLICA).stream()
                            .filter(replica -> replica.getName().endsWith(suffix))
                            .map(SiteNode::getDisk)
                            .toList(),
                    site.getLogSizes());
        }
    }
}
