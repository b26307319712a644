package com.wakefield.wex.system.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.system.QuickFixMember;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.system.storage.RecordingMember.Received;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import quickfix.ConfigError;
import quickfix.Message;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.Headline;
import quickfix.field.OrderID;
import quickfix.field.Side;

/** A cluster of two partitions and a FIX shard, and the checks of what members hold after a loss. */
abstract class DisasterTestBase extends SystemTestBase {
    static final String CLUSTER =
            "--partitions 2 --fix-shards 1 --sessions 4 --symbols symbols.csv --set reserved_orders=1000 --set snapshot_interval_bytes=50000";

    private static final Pattern VOID_TEXT = Pattern.compile("reports after ExecID \\d+-\\d+-(\\d+) are void");

    @BeforeEach
    void writeSymbols() {
        TextFiles.write(
                workingDirectory.resolve("symbols.csv"),
                "symbol,reference_price,weight\nBETA,10.00,10\nGAMA,10.00,10\nACME,10.00,1\n");
    }

    ClusterConfig loadConfig(String directory) {
        return ClusterDirectory.load(workingDirectory.resolve(directory));
    }

    /** Logs in as the first native session, with the gateways of all {@code directories}. */
    RecordingMember startMember(String... directories) {
        return startSession(AccessProtocol.NATIVE, directories);
    }

    private RecordingMember startSession(AccessProtocol protocol, String... directories) {
        ClusterConfig config = loadConfig(directories[0]);
        List<Endpoint> gateways = Stream.of(directories)
                .flatMap(directory -> loadConfig(directory).getNodes(NodeKind.GATEWAY).stream())
                .map(node -> node.getEndpoint(Service.ORDER))
                .toList();
        return new RecordingMember(
                new SessionOptions(gateways, config.getAccounts(protocol).get(0).credentials(), config.tradingDay()));
    }

    /** Starts the engine of the first FIX session on its stored sequence numbers, without waiting for the Logon. */
    QuickFixMember startFixMember(String directory, String... settings) throws ConfigError {
        ClusterConfig config = loadConfig(directory);
        Account account = config.getAccounts(AccessProtocol.FIX).get(0);
        return QuickFixMember.startEngine(workingDirectory, account, config.getFixEndpoints(account), settings);
    }

    /** Sends bids that rest for as long as {@code process} runs. */
    static void sendFixOrdersDuring(QuickFixMember member, WexProcess process) {
        for (int count = 0; process.getHandle().isAlive(); count++) {
            member.sendOrder("during-" + count, Side.BUY, 100);
            LockSupport.parkNanos(MILLISECONDS.toNanos(5));
        }
    }

    /** Asserts that the member's surviving reports are exactly what the exchange now replays, and no ID recurs. */
    void assertSurvivingReportsAndNewIds(RecordingMember member, String directory) {
        member.close();
        List<Received> surviving = member.listSurvivingReports();
        try (RecordingMember reader = startMember(directory)) {
            reader.waitUntilCaughtUp();
            for (int partition = 0; partition < 2; partition++) {
                // The last answers may not have reached the member before it closed.
                assertThat(selectPartition(reader.listReports(), partition))
                        .startsWith(selectPartition(surviving, partition).toArray(Received[]::new));
            }
        }
        assertThat(member.listReports().stream().map(report -> report.partition() + "-" + report.sequence()))
                .doesNotHaveDuplicates();
        assertThat(member.listReports(ReportType.ACCEPTED).stream().map(Received::exchangeOrderId))
                .doesNotHaveDuplicates();
        assertThat(member.listReports(ReportType.FILLED).stream()
                        .collect(Collectors.groupingBy(Received::matchId, Collectors.counting()))
                        .values())
                .allMatch(count -> count <= 2);
    }

    /**
     * Logs on after a loss, and trades. Each acceptance in {@code earlierReports} must then be in the exchange's drop
     * copy unchanged, or be named as void.
     */
    void assertFixSessionResets(List<Message> earlierReports, String directory) throws ConfigError {
        try (QuickFixMember refused = startFixMember(directory)) {
            WexProcess.waitUntil("a Logout with the cause", () -> readFixLog().contains("has been restored"));
            assertThat(refused.isLoggedOn()).isFalse();
        }
        try (QuickFixMember member = startFixMember(directory, "ResetOnLogon=Y")) {
            WexProcess.waitUntil(
                    "the News", () -> findLastSurvivingSequence(member).isPresent());
            String clOrdId = member.sendOrderUntilNotBusy("after", Side.BUY, 100);
            List<Message> accepted = selectAcceptances(member.getReports());
            Message newOrder = accepted.get(accepted.size() - 1);
            assertThat(newOrder.toString()).contains("11=" + clOrdId);
            Set<String> survivingOrders = readDropCopy(directory);
            for (Message report : selectAcceptances(earlierReports)) {
                String execId = getField(report, ExecID.FIELD);
                boolean isVoid = Long.parseLong(execId.split("-", 3)[2])
                        > findLastSurvivingSequence(member).orElseThrow();
                assertThat(survivingOrders.contains(execId.split("-", 2)[1] + " " + getField(report, OrderID.FIELD)))
                        .as("whether %s has survived", execId)
                        .isEqualTo(!isVoid);
                assertThat(getField(newOrder, ExecID.FIELD)).isNotEqualTo(execId);
                assertThat(getField(newOrder, OrderID.FIELD)).isNotEqualTo(getField(report, OrderID.FIELD));
            }
        }
    }

    static List<Message> selectAcceptances(List<Message> reports) {
        return reports.stream()
                .filter(report -> getField(report, ExecType.FIELD).equals(String.valueOf(ExecType.NEW)))
                .toList();
    }

    /** Returns the partition, report sequence and exchange order ID of each of the first member's acceptances. */
    private Set<String> readDropCopy(String directory) {
        try (RecordingMember dropCopy = startSession(AccessProtocol.DROP_COPY, directory)) {
            dropCopy.waitUntilCaughtUp();
            return dropCopy.listReports(ReportType.ACCEPTED).stream()
                    .map(report -> report.partition() + "-" + report.sequence() + " " + report.exchangeOrderId())
                    .collect(toSet());
        }
    }

    private Optional<Long> findLastSurvivingSequence(QuickFixMember member) {
        int partition = loadConfig("D").listings().stream()
                .filter(listing -> listing.symbol().equals("ACME"))
                .findFirst()
                .orElseThrow()
                .partition();
        return member.getReports().stream()
                .map(report -> getField(report, Headline.FIELD))
                .filter(text -> text.startsWith("partition " + partition))
                .flatMap(text -> VOID_TEXT.matcher(text).results())
                .map(match -> Long.parseLong(match.group(1)))
                .findFirst();
    }

    private String readFixLog() throws IOException {
        return Files.readString(workingDirectory.resolve(
                "fix-log/FIX.4.4-fix-1-WEX-" + workingDirectory.getFileName() + ".messages.log"));
    }

    private static String getField(Message message, int tag) {
        return message.getOptionalString(tag).orElse("");
    }

    private static List<Received> selectPartition(List<Received> reports, int partition) {
        return reports.stream()
                .filter(report -> report.partition() == partition)
                .toList();
    }
}
