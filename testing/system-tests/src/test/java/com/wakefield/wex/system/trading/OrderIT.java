package com.wakefield.wex.system.trading;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.launcher.Launcher;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.File;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderIT extends SystemTestBase {

    @Test
    void shouldTradeByHandAndCopyTheReportsToTheDropCopy() {
        TextFiles.write(workingDirectory.resolve("symbols.csv"), "symbol,reference_price\nBRK.B,400\nACME,10\n");
        createCluster("--symbols symbols.csv --partitions 2");

        String acceptance = runWex("order enter --dir D buy 100 BRK.B 400.25");
        long bidId = parseOrderId(acceptance);
        assertThat(acceptance)
                .isEqualTo("accepted session=1 order_id=" + bidId + " symbol=BRK.B side=buy quantity=100 price=400.25"
                        + " leaves_quantity=100 symbol_sequence=1\n");
        assertThat(runWex("order enter --dir D --session 2 sell 30 BRK.B market"))
                .containsPattern("filled session=2 order_id=\\d+ symbol=BRK.B side=sell quantity=30 price=400.25");
        String replacement = runWex("order replace --dir D " + bidId + " 80 BRK.B 399");
        assertThat(replacement)
                .startsWith(
                        "replaced session=1 order_id=" + parseOrderId(replacement) + " first_order_id=" + bidId + " ")
                .contains("price=399.00 leaves_quantity=50");
        assertThat(runWex("order cancel --dir D " + bidId + " BRK.B --reduce-to 40"))
                .contains("leaves_quantity=10");
        assertThat(parseOrderId(runWex("order enter --dir D sell 5 ACME 10"))).isGreaterThan(parseOrderId(replacement));
        assertThat(runWex("order mass-cancel --dir D --session 1")
                        .lines()
                        .map(line -> line.substring(0, line.indexOf(' '))))
                .containsExactlyInAnyOrder("canceled", "canceled", "mass-canceled", "mass-canceled");
        startWex("order cancel --dir D " + bidId + " BRK.B").expectFailure("the exchange answered not-open");
        startWex("order enter --dir D buy 1 NOSUCH 1").expectFailure("rejected: unknown-symbol");
        startWex("order enter --dir D --session drop-copy-1 buy 1 ACME 1").expectFailure("rejected: read-only-session");

        String copies = runWex("order reports --dir D --session drop-copy-1");
        assertThat(listEvents(copies)).hasSize(10);
        assertThat(copies.lines())
                .containsExactlyInAnyOrderElementsOf(
                        runWex("order reports --dir D").lines().toList());
        startWex("order mass-cancel --dir D").expectFailure("Missing required option: '--session");
        assertThat(runWex("admin audit --dir D"))
                .containsPattern("admin +- +order enter buy 100 BRK.B 400.25 --session 1\n")
                .containsPattern("admin +- +order mass-cancel --session 1\n");
    }

    @Test
    void shouldReadReportsThroughAFailoverWithoutDisconnectingTheMember() {
        createCluster("");
        WexProcess firstOrder = startWex("order enter --dir D buy 100 ACME 10").expectSuccess();
        WexProcess follower = startWex("order reports --dir D --session 1 --follow");
        follower.waitWhileRunning(() -> follower.readOutput().contains(firstOrder.readOutput()));
        runWex("order reports --dir D --session drop-copy-1");

        killNodes(List.of(waitForPrimary()));
        String primary = waitForPrimary().get("name").asText();
        WexProcess secondOrder = startWex("order enter --dir D buy 100 ACME 10").expectSuccess();
        follower.waitWhileRunning(() -> follower.readOutput().contains(secondOrder.readOutput()));

        assertThat(listEvents(follower.readOutput())).hasSize(2);
        // Only a journaled login can end another connection.
        assertThat(runWex("journal dump --dir D --name " + primary).lines())
                .filteredOn(line -> line.contains("login session=") && !line.endsWith("login_number=0"))
                .extracting(line -> line.substring(line.indexOf("session=")))
                .isNotEmpty()
                .as("only 'wex order enter' logs in")
                .allMatch(line -> line.matches("session=1 login_number=\\d+ keeps_cancel_on_disconnect"));
    }

    @Test
    void shouldStopFollowingReportsAtTheNextDayAndInALastingOutage() {
        createCluster("");
        WexProcess firstFollower = enterOrderAndFollowReports();
        runWex("admin close --dir D");
        runWex("admin next-day --dir D "
                + LocalDate.parse(Integer.toString(loadClusterConfig().tradingDay()), BASIC_ISO_DATE)
                        .plusDays(1));
        firstFollower.expectFailure("partition 0");

        runWex("admin open --dir D");
        WexProcess secondFollower = enterOrderAndFollowReports();
        killNodes(findNodes(hasField("kind", "replica")));
        secondFollower.expectFailure("cannot read all reports of partition 0");
    }

    @Test
    void shouldMassCancelAfterTheHighestOrderIdWhileAPartitionHasNoPrimary() {
        TextFiles.write(
                workingDirectory.resolve("symbols.csv"),
                "symbol,reference_price,weight\nACME,10,3\nZETA,10,1\nIDLE,10,1\n");
        createCluster("--symbols symbols.csv --partitions 2");
        runWex("order enter --dir D buy 100 ACME 10");
        runWex("order enter --dir D buy 100 ZETA 10");
        useHighestOrderId("IDLE");
        killNodes(findNodes(hasField("partition", 1)));

        WexProcess massCancel = startWex("order mass-cancel --dir D --session 1 --timeout 300");
        massCancel.waitWhileRunning(() -> massCancel.readOutput().contains("mass-canceled"));
        runWex("cluster start --dir D");

        assertThat(massCancel.expectSuccess().readOutput())
                .containsPattern("(?m)^canceled .*ACME")
                .containsPattern("(?m)^canceled .*ZETA");
        startWex("order enter --dir D buy 1 ACME 10").expectFailure("has used the day's highest order ID");
        assertThat(runWex("order mass-cancel --dir D --session 1").lines())
                .hasSize(2)
                .allMatch(line -> line.startsWith("mass-canceled"));
    }

    @Test
    void shouldStopFollowingReportsWhenItsOutputFails() throws IOException, InterruptedException {
        createCluster("");
        runWex("order enter --dir D buy 100 ACME 10");

        Process follower = Launcher.createProcessBuilder("order", "reports", "--follow", "--dir=D")
                .directory(workingDirectory.toFile())
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(follower.getErrorStream()).asString(UTF_8).contains("cannot write to standard output");
        assertThat(follower.waitFor()).isOne();
    }

    @Test
    void shouldPrintTheEventsOfAllSessionsOfADropCopyInOrder() {
        createCluster("");
        runWex("order enter --dir D buy 100 ACME 10");
        WexProcess follower = startWex("order reports --dir D --session drop-copy-1 --follow");
        follower.waitWhileRunning(() -> follower.readOutput().contains("accepted"));

        runWex("admin add-member --dir D member-1 --accounts native,native");
        int newSession = loadClusterConfig().accounts().stream()
                .mapToInt(Account::session)
                .max()
                .orElseThrow();
        for (int session : List.of(newSession, 1, newSession, 1)) {
            runWex("order enter --dir D --session " + session + " buy 100 ACME 10");
        }
        follower.waitWhileRunning(() -> follower.readOutput().contains("symbol_sequence=5\n"));

        assertThat(List.of(follower.readOutput(), runWex("order reports --dir D --session drop-copy-1")))
                .allSatisfy(output -> assertThat(listEvents(output))
                        .extracting(line -> line.substring(line.lastIndexOf('=') + 1))
                        .containsExactly("1", "2", "3", "4", "5"));
    }

    private WexProcess enterOrderAndFollowReports() {
        runWex("order enter --dir D buy 100 ACME 10");
        WexProcess follower = startWex("order reports --dir D --follow");
        follower.waitWhileRunning(() -> follower.readOutput().contains("accepted"));
        return follower;
    }

    /** A mass cancel of an empty book raises the mark of one partition, and never gets BUSY. */
    private void useHighestOrderId(String symbol) {
        ClusterConfig config = loadClusterConfig();
        Endpoint gateway = config.getNodes(NodeKind.GATEWAY).get(0).getEndpoint(Service.ORDER);
        SessionOptions options =
                new SessionOptions(List.of(gateway), config.accounts().get(0).credentials(), config.tradingDay());
        try (EventLoop loop = new EventLoop(new SystemPlatform());
                TradingSession session = new TradingSession(loop, options, report -> {})) {
            loop.runUntil(session::isCaughtUp, 0);
            session.massCancel(Long.MAX_VALUE, Symbols.encode(symbol));
            loop.runUntil(() -> session.getUnansweredCount() == 0, 0);
        }
    }
}
