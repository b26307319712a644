package com.wakefield.wex.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.replication.segment.SegmentHeader;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoverPartitionIT extends SystemTestBase {
    private static final long RECOVERY_SEQUENCE_GAP = 100_000_000_000L;
    private static final String RECOVER = "admin recover-partition --dir D --partition 0";

    private final EventLoop loop = new EventLoop(new SystemPlatform());
    /** Leaves out BUSY replies, which a pause of this machine causes. */
    private final List<String> reports = new ArrayList<>();

    private final List<Long> reportSequences = new ArrayList<>();
    private final List<Long> exchangeOrderIds = new ArrayList<>();
    private final List<Long> matchIds = new ArrayList<>();
    private long lastOrderId;
    private int backupReportCount;
    private List<StreamPosition> lostPositions = List.of();

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void shouldResumeWithANoticeAndNewIdsAfterEveryJournalHasLostAReportedFill() throws IOException {
        createCluster("--publishers 1 --relays 1 --sessions 4");
        startWex(RECOVER).expectFailure("partition 0 is not halted");
        WexProcess subscriber = startWex("book ACME --dir D --watch");
        TradingSession member = logIn();
        long survivingOrderId = buy(member, "9.00");
        long survivingSequence = reportSequences.size();
        long survivingPosition = Collections.max(readJournalEnds());
        long lostOrderId = buy(member, "10.00");
        runWex("order enter --dir D --session 2 sell 100 ACME 10.00");
        waitForReportCount(3);
        int oldReportCount = reportSequences.size();

        truncateAllJournals(survivingPosition);
        startWex("cluster start --dir D").expectFailure("the replica set is halted");
        String confirmation = "1:replica-0-0:" + survivingPosition;
        assertThat(runWex(RECOVER))
                .contains("halted: the primary", "--confirm " + confirmation)
                .containsPattern("positions " + survivingPosition + " to .* seen by gateway-0");
        startWex(RECOVER + " --confirm 1:replica-0-0:1").expectFailure("does not match the journal");
        runWex(RECOVER + " --confirm " + confirmation);

        waitForReportCount(6);
        long newOrderId = buy(member, "11.00");
        subscriber.waitWhileRunning(() -> subscriber.readOutput().contains("11.00"));
        runWex("order enter --dir D --session 2 sell 100 ACME 11.00");
        waitForReportCount(8);
        assertThat(reports)
                .containsExactly(
                        "ACCEPTED " + survivingOrderId,
                        "ACCEPTED " + lostOrderId,
                        "FILLED " + lostOrderId,
                        "NOTICE after " + survivingSequence,
                        "CANCELED " + survivingOrderId,
                        "MASS_CANCELED 0",
                        "ACCEPTED " + newOrderId,
                        "FILLED " + newOrderId);
        assertThat(reportSequences)
                .containsExactlyElementsOf(LongStream.concat(
                                LongStream.rangeClosed(1, oldReportCount),
                                LongStream.rangeClosed(1, reportSequences.size() - oldReportCount)
                                        .map(index -> RECOVERY_SEQUENCE_GAP + survivingSequence + index))
                        .boxed()
                        .toList());
        assertThat(exchangeOrderIds).hasSize(3).doesNotHaveDuplicates();
        assertThat(matchIds).hasSize(2).doesNotHaveDuplicates();
        assertPartitionIsInService(confirmation);
    }

    @Test
    void shouldResumeRestoredDataDirectoriesOnlyThroughARecoveryThatShowsTheLoss() throws IOException {
        createCluster("--publishers 1 --sessions 4");
        enterFirstOrder("order enter --dir D --session 1 buy 100 ACME 9.00");
        long backupPosition = Collections.max(readJournalEnds());
        runWex("order enter --dir D --session 2 sell 100 ACME 9.00");
        killNodes(findNodes(hasField("kind", "replica").negate()));
        restoreDataDirectories(backupPosition);

        startWex("cluster start --dir D").expectFailure("cannot elect a primary");

        assertThat(runWex(RECOVER)).containsPattern("positions " + backupPosition + " to .* recorded as saved");
        runWex(RECOVER + " --confirm 1:replica-0-0:" + backupPosition);

        assertThat(runWex("order reports --dir D --session 1"))
                .contains("notice")
                .doesNotContain("filled");
    }

    @ParameterizedTest
    @CsvSource({"false, filled", "true, canceled"})
    void shouldKeepOpenOrdersWithTheTailOnlyIfEveryGatewayKnowsThatNothingIsLost(boolean stopsGateway, String outcome)
            throws IOException {
        createCluster("--publishers 1 --sessions 4");
        enterFirstOrder("order enter --dir D --session 1 buy 100 ACME 9.00");
        List<JsonNode> replicas = findNodes(hasField("kind", "replica"));
        // No replica must see an election between the kills.
        sendSignal("STOP", replicas);
        killNodes(replicas);
        if (stopsGateway) {
            killNodes(findNodes(hasField("name", "gateway-0")));
        }
        Matcher offer = Pattern.compile("--confirm \\S+").matcher(runWex(RECOVER));
        assertThat(offer.find()).isTrue();

        runWex(RECOVER + " --keep-tail " + offer.group());

        enterFirstOrder("order enter --dir D --session 2 sell 100 ACME 9.00");
        assertThat(listEvents(runWex("order reports --dir D --session 1")).stream()
                        .map(line -> line.split(" ")[0]))
                .containsSubsequence("accepted", "notice", outcome);
    }

    @Test
    void shouldKeepOnRequestWhatARestoredPartitionSavedBeforeALatePublisherHaltedIt() throws IOException {
        String report = keepOrderAfterRestore("order enter --dir D --session 2 buy 7 ACME 8.00");

        assertThat(report)
                .containsPattern("positions \\d+ to .* whose loss has halted the set")
                .containsPattern("positions \\d+ to .* seen by publisher-0-0");
        assertThat(runWex("journal dump --dir D --name replica-0-2")).contains("enter session=2");
    }

    @Test
    void shouldNameALostReportWhoseNumberAKeptReportHasUsedAgain() throws IOException {
        keepOrderAfterRestore("order enter --dir D --session 1 buy 7 ACME 8.00");
        reports.clear();

        try (EventLoop nextLoop = new EventLoop(new SystemPlatform())) {
            TradingSession member = new TradingSession(nextLoop, createOptions(lostPositions), this::recordReport);
            WexProcess.waitUntil("the replay", () -> {
                nextLoop.runOnce(0);
                return member.isCaughtUp();
            });
        }

        assertThat(reports.get(0)).isEqualTo("NOTICE after " + backupReportCount);
        assertThat(reports.get(1)).startsWith("ACCEPTED ");
    }

    /**
     * Restores all machines, runs {@code orderCommand}, and keeps that order in a recovery, whose report it returns.
     */
    private String keepOrderAfterRestore(String orderCommand) throws IOException {
        // The listing of more symbols would cause a checkpoint before the backup.
        Files.writeString(workingDirectory.resolve("symbols.csv"), "symbol,reference_price\nACME,10.00\n");
        createCluster("--symbols symbols.csv --publishers 1 --sessions 4 --set snapshot_interval_bytes=12000");
        TradingSession member = logIn();
        buy(member, "9.00");
        backupReportCount = reportSequences.size();
        long backupPosition = Collections.max(readJournalEnds());
        while (!Files.exists(workingDirectory.resolve("D/data/publisher-0-0/checkpoint"))) {
            buy(member, "9.00");
        }
        lostPositions = member.getStreamPositions();
        loop.close();
        killNodes(findNodes(hasField("kind", "replica").negate()));
        truncateAllJournals(backupPosition);
        for (int index = 0; index < 3; index++) {
            FileSystemDisk disk = new FileSystemDisk(workingDirectory.resolve("D/data/replica-0-" + index));
            disk.listFiles().stream()
                    .filter(name -> name.startsWith("snapshot-"))
                    .forEach(disk::delete);
        }
        Stream.of("replica-0-0", "replica-0-1", "replica-0-2", "gateway-0")
                .forEach(name -> startWex("node --dir D --name " + name));
        waitForNodes(4, hasField("ready", true));
        assertThat(runWex(orderCommand)).startsWith("accepted ");

        startWex("node --dir D --name publisher-0-0");
        waitForNodes(3, hasField("kind", "replica").and(hasField("role", "down")));
        String report = runWex(RECOVER);
        Matcher offer = Pattern.compile("(?s)was saved after that loss.* --confirm (\\S+)")
                .matcher(report);
        assertThat(offer.find()).as(report).isTrue();
        runWex(RECOVER + " --confirm " + offer.group(1) + " --keep-tail");
        return report;
    }

    private void assertPartitionIsInService(String confirmation) {
        assertThat(startWex(RECOVER + " --confirm " + confirmation)
                        .expectSuccess()
                        .readErrors())
                .contains("has already been applied");
        assertThat(workingDirectory.resolve("D/data/replica-0-1.before-recovery-1/epoch"))
                .exists();
        assertThat(runWex("journal dump --dir D --name replica-0-2")).contains("--confirm " + confirmation);
        assertThat(listEvents(runWex("order reports --dir D --session drop-copy-1")).stream()
                        .map(line -> line.split(" ")[0]))
                .containsSubsequence("accepted", "notice", "canceled", "mass-canceled", "accepted", "filled")
                .containsOnlyOnce("filled");
        loop.close();
        runWex("load --dir D --output O --profile steady --rate 2000 --seconds 2 --subscribers 5 --no-warm-up");
        assertThat(startWex("check O --dir D").expectSafeHistory()).contains("against 3 journals");
    }

    private TradingSession logIn() {
        return new TradingSession(loop, createOptions(List.of()), this::recordReport);
    }

    private SessionOptions createOptions(List<StreamPosition> positions) {
        ClusterConfig config = loadClusterConfig();
        return new SessionOptions(
                List.of(config.getNodes(NodeKind.GATEWAY).get(0).getEndpoint(Service.ORDER)),
                config.getAccounts(AccessProtocol.NATIVE).get(0).credentials(),
                config.tradingDay(),
                ReplayStart.START_OF_DAY,
                positions);
    }

    private void recordReport(ReportDecoder report) {
        ReportType type = report.reportType();
        if (report.reportSequence() != 0) {
            reportSequences.add(report.reportSequence());
        }
        if (type != ReportType.BUSY) {
            reports.add(
                    type + " " + (type == ReportType.NOTICE ? "after " + report.previousOrderId() : report.orderId()));
        }
        if (type == ReportType.ACCEPTED) {
            exchangeOrderIds.add(report.exchangeOrderId());
        } else if (type == ReportType.FILLED) {
            matchIds.add(report.matchId());
        }
    }

    /** Enters a bid until it does not get BUSY, and returns its order ID. */
    private long buy(TradingSession member, String price) {
        int reportCount = reports.size();
        // The pauses add up to two minutes, as for other orders: a stalled disk causes rightful BUSY replies.
        for (int busyCount = 0; reports.size() == reportCount; busyCount++) {
            assertThat(busyCount).as("consecutive BUSY replies").isLessThan(110);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20L * busyCount));
            runLoopUntil(member::isLoggedIn);
            member.enter(++lastOrderId, Symbols.encode("ACME"), Side.BUY, 100, Prices.parse(price), TimeInForce.DAY);
            // The first poll would send the order after its deadline.
            loop.runOnce(0);
            runLoopUntil(() -> member.getUnansweredCount() == 0);
        }
        return lastOrderId;
    }

    private void waitForReportCount(int expectedCount) {
        runLoopUntil(() -> reports.size() >= expectedCount);
    }

    private void runLoopUntil(BooleanSupplier condition) {
        WexProcess.waitUntil("progress of the member after " + reports, () -> {
            loop.runOnce(0);
            return condition.getAsBoolean();
        });
    }

    /** Returns one position for each replica. They differ while a backup lags. */
    private List<Long> readJournalEnds() {
        return Pattern.compile("journal: .* ending at position (\\d+)")
                .matcher(runWex("journal verify --dir D"))
                .results()
                .map(end -> Long.parseLong(end.group(1)))
                .toList();
    }

    /** Has the effect of a power cut to all three replicas before they have synced past {@code position}. */
    private void truncateAllJournals(long position) throws IOException {
        restoreDataDirectories(position);
        for (int index = 0; index < 3; index++) {
            Files.deleteIfExists(workingDirectory.resolve("D/started/partition-0." + index + ".saved-end"));
        }
    }

    /** Has the effect of a restore of the three data directories from a backup that ends at {@code position}. */
    private void restoreDataDirectories(long position) throws IOException {
        killNodes(findNodes(hasField("kind", "replica")));
        for (int index = 0; index < 3; index++) {
            Path segment = workingDirectory.resolve("D/data/replica-0-" + index + "/journal-0000000000000000.log");
            try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                file.truncate(SegmentHeader.LENGTH + position);
            }
            Files.delete(segment.resolveSibling("synced-end"));
            Files.delete(segment.resolveSibling("saved-end"));
        }
    }
}
