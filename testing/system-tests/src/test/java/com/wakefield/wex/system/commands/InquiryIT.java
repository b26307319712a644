package com.wakefield.wex.system.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.QuickFixMember;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quickfix.ConfigError;
import quickfix.field.ExecType;
import quickfix.field.SecondaryExecID;
import quickfix.field.Side;

/** An operator answers questions about a member's native and FIX orders, on their day and on the next. */
class InquiryIT extends SystemTestBase {
    @Test
    void shouldListFindAndExportOrdersAndKeepAPinnedSymbol() throws ConfigError, IOException {
        createCluster("--partitions 2 --fix-shards 1 --sessions 2 --set reserved_orders=1000");
        ClusterConfig config = loadClusterConfig();
        Account account = config.getAccounts(AccessProtocol.FIX).get(0);
        String clOrdId;
        try (QuickFixMember member = new QuickFixMember(workingDirectory, account, config.getFixEndpoints(account))) {
            member.addOrderFields(Map.of(1, "A-7"));
            clOrdId = member.sendOrderUntilNotBusy("=buy", Side.BUY, 300);
            runWex("order enter --dir D --session 2 sell 100 ACME 10");
            WexProcess.waitUntil(
                    "the fill",
                    () -> !member.listValues(ExecType.TRADE, SecondaryExecID.FIELD)
                            .isEmpty());
            runWex("admin break-trade --dir D "
                    + member.listValues(ExecType.TRADE, SecondaryExecID.FIELD).get(0));
        }
        long orderId = parseOrderId(runWex("order enter --dir D --session 1 sell 50 ACME 11"));
        startWex("order enter --dir D --session 1 buy 1 NONE 1").waitForExit();

        assertThat(readRows("orders --member member-1", "orders", "side", "price", "leaves_quantity", "cl_ord_id"))
                .containsExactly("sell 11.00 50 null", "buy 10.00 200 " + clOrdId);
        assertThat(runWex("admin orders --dir D --symbol ACME").lines()).hasSize(3);
        assertThat(readRows("orders --member member-2", "orders")).isEmpty();
        assertThat(readEvents("--from 2000-01-01T00:00Z --to 2100-01-01T00:00Z"))
                .contains("enter rejected unknown_symbol 1");
        expectHistoryAndTrades(config.tradingDay(), clOrdId, "");
        startWex("admin find-order --dir D --member nobody --order-id 1").expectFailure("nobody has no account");
        startWex("admin find-order --dir D --member member-1 --from 10:02 --to ten")
                .expectFailure("'ten' must be like");

        runWex("admin restart --dir D --kind gateway");
        assertThat(runUntilServed("admin find-order --dir D --member member-1 --order-id " + orderId)
                        .expectPartialAnswer())
                .contains("accepted");

        int otherPartition = 1 - config.listings().get(0).partition();
        LocalDate date = LocalDate.parse(Integer.toString(config.tradingDay()), DateTimeFormatter.BASIC_ISO_DATE);
        runWex("admin close --dir D");
        startWex("admin next-day --dir D --pin ACME=2 " + date.plusDays(1)).expectFailure("partitions 0 to 1");
        runWex("admin next-day --dir D --pin ACME=" + otherPartition + " " + date.plusDays(1));

        assertThat(loadClusterConfig().listings())
                .filteredOn(Listing::pinned)
                .extracting(Listing::symbol, Listing::partition)
                .containsExactly(tuple("ACME", otherPartition));
        assertThat(readEvents("--order-id " + orderId)).isEmpty();
        assertThat(readEvents("--order-id " + orderId + " --day " + date))
                .containsExactly("enter accepted null 50", "null canceled market_closed 50");
        expectHistoryAndTrades(config.tradingDay(), clOrdId, " --day " + date);
        startWex("admin find-order --dir D --member member-1 --order-id 1234567 --day " + date)
                .expectFailure("gateways keep no refusals of an earlier day");

        for (int index = 0; index < 3; index++) {
            Path dataDirectory = workingDirectory.resolve("D/data/" + config.tradingDay() + "/fix-gateway-0-" + index);
            Files.write(dataDirectory.resolve("journal-0000000000000000.log"), new byte[0]);
        }
        startWex("admin find-order --dir D --member member-1 --cl-ord-id " + clOrdId + " --day " + date)
                .expectFailure("lacks reports of session " + account.session());
        assertThat(startWex("admin delist-symbol --dir D ACME").expectSuccess().readErrors())
                .contains("--pin ACME=" + otherPartition);
    }

    @Test
    void shouldFindAndExportTheFixOrdersOfARemovedMember() throws ConfigError {
        createCluster("--fix-shards 1 --sessions 2 --set reserved_orders=1000");
        ClusterConfig config = loadClusterConfig();
        Account account = config.getAccounts(AccessProtocol.FIX).get(0);
        String clOrdId;
        String matchId;
        try (QuickFixMember member = new QuickFixMember(workingDirectory, account, config.getFixEndpoints(account))) {
            clOrdId = member.sendOrderUntilNotBusy("buy", Side.BUY, 300);
            runWex("order enter --dir D --session 2 sell 100 ACME 10");
            WexProcess.waitUntil(
                    "the fill",
                    () -> !member.listValues(ExecType.TRADE, SecondaryExecID.FIELD)
                            .isEmpty());
            matchId = member.listValues(ExecType.TRADE, SecondaryExecID.FIELD).get(0);
        }
        runWex("admin close --dir D");

        runWex("admin remove-member --dir D member-1");
        runWex("admin break-trade --dir D " + matchId);

        assertThat(readRows("find-order --member member-1 --cl-ord-id " + clOrdId, "events", "report"))
                .containsExactly("accepted", "filled", "canceled", "broken");
        assertThat(workingDirectory.resolve(
                        runWex("admin export-trades --dir D --member member-1").strip()))
                .content()
                .contains("," + clOrdId + ",");

        LocalDate date = LocalDate.parse(Integer.toString(config.tradingDay()), DateTimeFormatter.BASIC_ISO_DATE);
        runWex("admin next-day --dir D " + date.plusDays(1));
        assertThat(readRows(
                        "find-order --member member-1 --day " + date + " --cl-ord-id " + clOrdId, "events", "report"))
                .containsExactly("accepted", "filled", "canceled", "broken");
    }

    @Test
    void shouldListOrdersWithoutTheClOrdIdsOfAShardThatIsDown() throws ConfigError {
        createCluster("--fix-shards 1 --sessions 2 --set reserved_orders=1000");
        ClusterConfig config = loadClusterConfig();
        Account account = config.getAccounts(AccessProtocol.FIX).get(0);
        try (QuickFixMember member = new QuickFixMember(workingDirectory, account, config.getFixEndpoints(account))) {
            member.sendOrderUntilNotBusy("buy", Side.BUY, 300);
        }
        killNodes(findNodes(hasField("kind", "fix-gateway")));

        assertThat(startWex("admin orders --dir D").expectPartialAnswer()).contains("ACME", "300");
    }

    private void expectHistoryAndTrades(int tradingDay, String clOrdId, String dayOption) {
        assertThat(readEvents("--cl-ord-id " + clOrdId + dayOption))
                .startsWith("enter accepted null 300", "null filled null 100", "null broken null 100");

        assertThat(runWex("admin export-trades --dir D" + dayOption).lines()).hasSize(2);

        String trades = TextFiles.read(workingDirectory.resolve("D/exports/" + tradingDay + "/member-1.csv"));
        assertThat(trades.lines().skip(1))
                .satisfiesExactly(
                        fill -> assertThat(fill).contains(",ACME,buy,10.00,100,added,", ",'" + clOrdId + ",", ",A-7,"),
                        tradeBreak -> assertThat(tradeBreak).contains(",-100,", ",'" + clOrdId + ","));
        assertThat(trades).doesNotContain("member-2");
    }

    private List<String> readEvents(String options) {
        return readRows("find-order --member member-1 " + options, "events", "request", "report", "reason", "quantity");
    }

    private List<String> readRows(String command, String listName, String... fieldNames) {
        return parseJson(runWex("admin " + command + " --dir D --json"))
                .get(listName)
                .valueStream()
                .map(row -> Stream.of(fieldNames)
                        .map(name -> row.get(name).asText())
                        .collect(Collectors.joining(" ")))
                .toList();
    }
}
