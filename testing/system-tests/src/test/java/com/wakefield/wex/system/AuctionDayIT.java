package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.AccessProtocol;
import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quickfix.ConfigError;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.SecondaryExecID;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TimeInForce;
import quickfix.field.TradingSessionSubID;

/** A day of auctions under load. The load does not know the symbols that the test lists and trades. */
class AuctionDayIT extends SystemTestBase {
    // QuickFIX/J keeps its sessions in a static table, so this member's CompID must differ from those of other tests.
    private static final String MEMBER = "auction";

    @Test
    void shouldRunEveryAuctionOfADayForQuickFixAndAnItchReader() throws IOException, ConfigError {
        createCluster("--publishers 1 --relays 1 --fix-shards 1 --sessions 6 --set reserved_orders=100000"
                + " --set luld_limit_state_seconds=1 --set luld_pause_seconds=2 --set short_sale_price_test=true");
        runWex("admin add-member --dir D " + MEMBER + " --accounts fix");
        runWex("admin pre-open --dir D");
        WexProcess load =
                startLoad("O", "--dir D --profile steady --rate 2000 --seconds 20 --subscribers 10 --sessions 5");
        runWex("admin list-symbol --dir D OLDCO 10");
        ClusterConfig config = loadClusterConfig();
        Account account = config.getAccounts(AccessProtocol.FIX).stream()
                .filter(found -> found.member().equals(MEMBER))
                .findAny()
                .orElseThrow();
        Endpoint itchEndpoint = config.getNodes(NodeKind.PUBLISHER).get(0).getEndpoint(Service.ITCH);
        try (QuickFixMember buyer = new QuickFixMember(
                        workingDirectory,
                        account,
                        config.getFixEndpoints(account),
                        "DataDictionary=FIX44.xml",
                        "ValidateUserDefinedFields=N");
                ItchReader itch = new ItchReader(
                        config.getAccounts(AccessProtocol.ITCH).get(0).credentials())) {
            itch.logIn(itchEndpoint);
            sendBuy(buyer, "open", 100, TimeInForce.AT_THE_OPENING);
            enterOrder("sell 300 OLDCO 9.90");
            waitForItchEvent(itch, itchEndpoint, "OLDCO", "imbalance O 100@99000 S200");
            assertThat(runWex("book OLDCO --dir D"))
                    .contains("pre-open", "opening auction  indicative price 9.90  paired 100  sell surplus 200");
            runWex("admin open --dir D");

            reopenAfterAHalt();
            listNewIssue();
            pauseAtABand(itch, itchEndpoint);
            tradeHiddenShares(itch, itchEndpoint);
            restrictShortSales(itch, itchEndpoint);
            long brokenMatchId = breakTrade(buyer);

            sendBuy(buyer, "close", 30, TimeInForce.AT_THE_CLOSE);
            enterOrder("sell 30 OLDCO 9.80 --time-in-force on-close");
            load.expectSuccess();
            runWex("admin close --dir D");

            waitForItchEvent(itch, itchEndpoint, "OLDCO", "cross C 30@98000");
            assertThat(itch.listAuctionEvents("OLDCO"))
                    .containsSubsequence(
                            "state Q",
                            "cross O 100@99000",
                            "state T",
                            "state H T1",
                            "state Q T1",
                            "cross H 50@99000",
                            "state T");
            assertThat(itch.listAuctionEvents("NEWCO"))
                    .startsWith("state H IPO1", "state Q IPO1")
                    .contains("cross H 10@210000");
            WexProcess.waitUntil(
                    "three fills",
                    () -> buyer.listValues(ExecType.TRADE, LastPx.FIELD).size() == 3);
            assertThat(itch.getBrokenMatchNumbers()).containsExactly(brokenMatchId);
            assertThat(buyer.listValues(ExecType.TRADE, LastPx.FIELD)).containsExactly("9.90", "9.90", "9.80");
            assertThat(buyer.getReports())
                    .flatMap(report -> report.getOptionalString(TradingSessionSubID.FIELD).stream()
                            .toList())
                    .containsExactly("AUCTION", "AUCTION");
            assertThat(buyer.getRejectsAndResets()).isEmpty();
        }
        verifyFiles(config.tradingDay());
    }

    private void reopenAfterAHalt() {
        startWex("admin set-reference-price --dir D OLDCO 9.90").expectFailure("needs a closed market");
        runWex("admin halt --dir D OLDCO --reason news-pending");
        runWex("admin set-reference-price --dir D OLDCO 9.90");
        runWex("admin resume --dir D OLDCO --auction-in 3600");
        enterOrder("buy 50 OLDCO market");
        assertThat(runWex("book OLDCO --dir D")).contains("reopening", "halt reason news-pending");
        assertThat(runWex("admin status --dir D")).contains("OLDCO");
        killNodes(List.of(waitForPrimary()));
        reopenAtOnce("OLDCO");
    }

    private void listNewIssue() {
        runWex("admin list-symbol --dir D NEWCO 20 --halted");
        startWex("order enter --dir D --session 6 buy 10 NEWCO 21").expectFailure("halted");
        runWex("admin resume --dir D NEWCO --auction-in 3600");
        enterOrder("buy 10 NEWCO 21.50");
        enterOrder("sell 10 NEWCO 21");
        reopenAtOnce("NEWCO");
    }

    /** The reopening has no trade, so the new bands are around the old upper band. */
    private void pauseAtABand(ItchReader itch, Endpoint itchEndpoint) {
        runWex("admin list-symbol --dir D VOLCO 10 --luld-tier 2");
        runWex("admin set-luld-tier --dir D --tier 1 VOLCO");
        assertThat(runWex("book VOLCO --dir D")).contains("price bands 9.50 to 10.50");
        startWex("order enter --dir D --session 6 buy 100 VOLCO 10.51").expectFailure("price-band");
        enterOrder("buy 100 VOLCO 10.50");
        waitForItchEvent(itch, itchEndpoint, "VOLCO", "bands 99800-110300");
        assertThat(itch.listAuctionEvents("VOLCO"))
                .containsSubsequence("bands 90000-110000", "bands 95000-105000", "state P LUDP", "state T");
    }

    private void tradeHiddenShares(ItchReader itch, Endpoint itchEndpoint) {
        runWex("admin list-symbol --dir D DARKCO 10");
        enterOrder("sell 500 DARKCO 10.00 --display-quantity 0");
        enterOrder("sell 1000 DARKCO 10.01 --display-quantity 100");
        enterOrder("buy 630 DARKCO 10.01 --time-in-force ioc --min-quantity 630");
        WexProcess.waitUntil("the second slice", () -> {
            itch.receiveMessages(itchEndpoint);
            return itch.getLevelQuantities().getOrDefault("DARKCO SELL 100100", 0L) == 70;
        });
        assertThat(itch.listAuctionEvents("DARKCO")).contains("hidden trade 500@100000");
        assertThat(runWex("book DARKCO --dir D")).contains(" 70").doesNotContain("870");
    }

    private void restrictShortSales(ItchReader itch, Endpoint itchEndpoint) {
        runWex("admin list-symbol --dir D FALLCO 10");
        enterOrder("buy 200 FALLCO 9.00");
        enterOrder("sell 100 FALLCO 9.00 --short-sale short");
        startWex("order enter --dir D --session 6 sell 100 FALLCO 9.00 --short-sale short")
                .expectFailure("short-sale-price");
        waitForItchEvent(itch, itchEndpoint, "FALLCO", "short sales 1");
    }

    private long breakTrade(QuickFixMember buyer) {
        sendBuy(buyer, "broken", 20, TimeInForce.DAY);
        WexProcess.waitUntil(
                "a fill", () -> buyer.listValues(ExecType.TRADE, LastPx.FIELD).size() == 2);
        String matchId = buyer.listValues(ExecType.TRADE, SecondaryExecID.FIELD).get(1);
        runWex("admin break-trade --dir D " + matchId);
        runWex("admin break-trade --dir D " + matchId);
        startWex("admin break-trade --dir D 999999000").expectFailure("no trade of the current trading day");
        WexProcess.waitUntil(
                "the break",
                () -> !buyer.listValues(ExecType.TRADE_CANCEL, ExecRefID.FIELD).isEmpty());
        assertThat(buyer.listValues(ExecType.TRADE_CANCEL, ExecRefID.FIELD))
                .containsExactly(buyer.listValues(ExecType.TRADE, ExecID.FIELD).get(1));
        assertThat(runWex("order reports --dir D --session 6")).contains("broken session=6");
        return Long.parseLong(matchId);
    }

    /** Shortens a collection whose length has kept the test independent of this machine's speed. */
    private void reopenAtOnce(String symbol) {
        runWex("admin halt --dir D " + symbol);
        runWex("admin resume --dir D " + symbol + " --auction-in 0.1");
        WexProcess.waitUntil(
                "the reopening", () -> runWex("book " + symbol + " --dir D").contains("trading"));
    }

    private void verifyFiles(int tradingDay) throws IOException {
        Path directory = workingDirectory.resolve("D/days/" + tradingDay);
        assertThat(Files.readAllLines(directory.resolve("prices.csv")))
                .contains("OLDCO,9.90,9.90,9.80,9.80,180,3", "NEWCO,21.00,21.00,21.00,21.00,10,1");
        assertThat(Files.readString(directory.resolve("trades.csv")))
                .containsPattern(",OLDCO,\\d+,9.80,30,,auction,")
                .containsPattern(",OLDCO,\\d+,9.90,-20,buy,auction,");
        assertThat(runWex("check O --dir D")).contains("Result: clean");
        runWex("cluster start --dir D");
        runWex("admin next-day --dir D "
                + LocalDate.parse(Integer.toString(tradingDay), DateTimeFormatter.BASIC_ISO_DATE)
                        .plusDays(1));
        assertThat(Files.readString(workingDirectory.resolve("D/symbols.csv"))).contains("OLDCO,9.80,");
        assertThat(runWex("book FALLCO --dir D")).contains("short sales restricted");
    }

    private void enterOrder(String arguments) {
        assertThat(runWex("order enter --dir D --session 6 " + arguments)).startsWith("accepted ");
    }

    private static void sendBuy(QuickFixMember buyer, String clOrdId, int quantity, char timeInForce) {
        buyer.addOrderFields(Map.of(Symbol.FIELD, "OLDCO", TimeInForce.FIELD, Character.toString(timeInForce)));
        buyer.sendOrderUntilNotBusy(clOrdId, Side.BUY, quantity);
    }

    private static void waitForItchEvent(ItchReader itch, Endpoint endpoint, String symbol, String event) {
        WexProcess.waitUntil(symbol + " " + event, () -> {
            itch.receiveMessages(endpoint);
            return itch.listAuctionEvents(symbol).contains(event);
        });
    }
}
