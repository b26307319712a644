package com.wakefield.wex.system.days;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.system.SystemTestBase;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A day with many snapshots, report blocks and trade blocks. */
class LongDayIT extends SystemTestBase {
    private static final String RECOVER = "admin recover-partition --dir D --partition 0";
    private static final int MIN_TRADE_COUNT = 500;

    @Test
    void shouldRecoverExportAndPrintReportsWithoutReplayingTheDay() throws IOException {
        createCluster("--partitions 1 --publishers 1 --sessions 2 --set snapshot_interval_bytes=100000");
        int tradingDay = loadClusterConfig().tradingDay();
        runLoadUntilTradeCountExceeds(MIN_TRADE_COUNT);
        runWex("cluster stop --dir D");
        String proposal = runWex(RECOVER);

        runWex(RECOVER + " --void-tail"
                + proposal.substring(proposal.lastIndexOf(" --confirm ")).stripTrailing());

        assertThat(Files.readString(workingDirectory.resolve("D/logs/replica-0-0.log")))
                .containsPattern("loaded the state at position [1-9]");
        runWex("cluster start --dir D");
        List<String> rows = Files.readAllLines(
                workingDirectory.resolve(runWex("admin close --dir D").strip()));
        String firstReports = runWex("order reports --dir D --session 1");
        List<String> expectedMatchIds = Pattern.compile("(?m)^filled .*match_id=(\\d+)")
                .matcher(firstReports + runWex("order reports --dir D --session 2"))
                .results()
                .map(match -> match.group(1))
                .distinct()
                .sorted((first, second) -> Long.compare(Long.parseLong(first), Long.parseLong(second)))
                .toList();
        assertThat(rows.stream().skip(1).map(row -> row.split(",")[1]).toList())
                .hasSizeGreaterThan(MIN_TRADE_COUNT)
                .isEqualTo(expectedMatchIds);

        assertExportFromAnotherReplica(tradingDay, rows);

        runWex("admin next-day --dir D " + ClusterDay.parseDate(tradingDay).plusDays(1));
        String pastDayCommand = "order reports --dir D/days/" + tradingDay + " --session 1";
        assertThat(runWex(pastDayCommand)).isEqualTo(firstReports);
        assertInquiriesFromAnotherCopy(tradingDay, parseOrderId(firstReports));
        deleteOutputLogs(workingDirectory.resolve("D/data/" + tradingDay));
        assertThat(runWex(pastDayCommand)).isEqualTo(firstReports);
    }

    /** On a crowded host, most orders of one run can get BUSY. */
    private void runLoadUntilTradeCountExceeds(int tradeCount) throws IOException {
        int fillCount = 0;
        for (int run = 1; fillCount <= 2 * tradeCount; run++) {
            assertThat(run).as("load runs for %d trades", tradeCount).isLessThanOrEqualTo(20);
            runWex("load --dir D --output O" + run + " --profile steady --rate 10000 --seconds 4 --no-warm-up");
            fillCount += parseJson(Files.readString(workingDirectory.resolve("O" + run + "/summary.json")))
                    .get("fills")
                    .asInt();
        }
    }

    private void assertExportFromAnotherReplica(int tradingDay, List<String> expectedRows) throws IOException {
        Path outputLog = Path.of(waitForPrimary().get("data_dir").asText()).resolve("output-0000000000000000.log");
        try (FileChannel file = FileChannel.open(outputLog, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate((int) file.size() / 2), file.size() / 4);
        }
        Files.delete(workingDirectory.resolve("D/days/" + tradingDay + "/trades.count"));

        assertThat(workingDirectory.resolve(runWex("admin close --dir D").strip()))
                .content()
                .isEqualTo(String.join("\n", expectedRows) + "\n");
    }

    private void assertInquiriesFromAnotherCopy(int tradingDay, long orderId) throws IOException {
        String options = " --dir D --member member-1 --day " + tradingDay;
        Path exportFile =
                workingDirectory.resolve(runWex("admin export-trades" + options).strip());
        String expectedTrades = Files.readString(exportFile);
        String expectedEvents = runWex("admin find-order --order-id " + orderId + options);
        Path outputLog = workingDirectory.resolve("D/data/" + tradingDay + "/replica-0-0/output-0000000000000000.log");
        try (FileChannel file = FileChannel.open(outputLog, StandardOpenOption.WRITE)) {
            file.truncate(file.size() / 2);
        }
        Files.delete(exportFile);

        runWex("admin export-trades" + options);

        assertThat(exportFile).content().isEqualTo(expectedTrades);
        Files.delete(outputLog);
        assertThat(runWex("admin find-order --order-id " + orderId + options)).isEqualTo(expectedEvents);
    }

    private static void deleteOutputLogs(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith("output-"))
                    .toList()) {
                Files.delete(file);
            }
        }
    }
}
