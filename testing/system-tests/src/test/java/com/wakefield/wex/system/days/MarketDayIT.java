package com.wakefield.wex.system.days;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.system.ItchReader;
import com.wakefield.wex.system.QuickFixMember;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quickfix.ConfigError;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.MaxFloor;
import quickfix.field.Price;
import quickfix.field.SecondaryExecID;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TimeInForce;
import quickfix.field.TradingSessionSubID;

/**
 * A whole trading day under load, followed by unmodified QuickFIX/J with the standard dictionary and by an outside ITCH
 * reader. The load does not know the symbols that the test lists and trades.
 */
class MarketDayIT extends SystemTestBase {
    // QuickFIX/J keeps its sessions in a static table, so this member's CompID must differ from those of other tests.
    private static final String MEMBER = "auction";

    private static final String LOAD_OPTIONS =
            "--dir L --profile steady --rate 2000 --seconds 20 --subscribers 10 --sessions 5";

    private final List<WexProcess> loads = new ArrayList<>();
    private @Nullable QuickFixMember fixMember;
    private @Nullable ItchReader itchReader;
    private @Nullable Endpoint itchEndpoint;

    @Test
    void shouldRunAWholeDayForQuickFixAndAnItchReader() throws IOException, ConfigError {
        createCluster("--publishers 1 --relays 1 --fix-shards 1 --sessions 6 --set reserved_orders=100000"
                + " --set luld_limit_state_seconds=1 --set luld_pause_seconds=10 --set short_sale_price_test=true");
        runWex("admin add-member --dir D " + MEMBER + " --accounts fix");
        ClusterConfig config = loadClusterConfig();
        Account account = config.getAccounts(AccessProtocol.FIX).stream()
                .filter(found -> found.member().equals(MEMBER))
                .findAny()
                .orElseThrow();
        // A load trades every symbol of its directory, so it gets a copy from before the listings.
        copyClusterDirectory("L");
        runWex("admin pre-open --dir D");
        try (QuickFixMember member = new QuickFixMember(
                        workingDirectory,
                        account,
                        config.getFixEndpoints(account),
                        "DataDictionary=FIX44.xml",
                        "ValidateUserDefinedFields=N");
                ItchReader itch = new ItchReader(
                        config.getAccounts(AccessProtocol.ITCH).get(0).credentials())) {
            fixMember = member;
            itchReader = itch;
            itchEndpoint = config.getNodes(NodeKind.PUBLISHER).get(0).getEndpoint(Service.ITCH);
            itch.logIn(itchEndpoint);
            List<Runnable> steps = List.of(
                    this::openByAuction,
                    this::reopenAfterAHaltAndAFailover,
                    this::listNewIssue,
                    this::breakTrade,
                    this::pauseAtABand,
                    this::tradeHiddenShares,
                    this::restrictShortSales,
                    this::closeByAuction);
            for (Runnable step : steps) {
                startLoadIfEnded();
                step.run();
            }
            loads.forEach(WexProcess::expectSuccess);
            assertThat(member.getReports())
                    .flatMap(report -> report.getOptionalString(TradingSessionSubID.FIELD).stream()
                            .toList())
                    .containsExactly("AUCTION", "AUCTION", "AUCTION", "AUCTION");
            assertThat(member.getRejectsAndResets()).isEmpty();
        }
        verifyFilesAndNextDay(config.tradingDay());
    }

    private void openByAuction() {
        runWex("admin list-symbol --dir D OLDCO 10");
        sendFixOrder(Side.BUY, 100, "OLDCO", "10", TimeInForce.AT_THE_OPENING);
        enterOrder("sell 300 OLDCO 9.90");
        waitForItchEvent("OLDCO", "imbalance O 100@99000 S200");
        assertThat(runWex("book OLDCO --dir D"))
                .contains("pre-open", "opening auction  indicative price 9.90  paired 100  sell surplus 200");

        runWex("admin open --dir D");

        waitForFixFills("9.90");
    }

    private void reopenAfterAHaltAndAFailover() {
        startWex("admin set-reference-price --dir D OLDCO 9.90").expectFailure("needs a closed market");
        runWex("admin halt --dir D OLDCO --reason news-pending");
        runWex("admin set-reference-price --dir D OLDCO 9.90");
        runWex("admin resume --dir D OLDCO --auction-in 3600");
        enterOrder("buy 50 OLDCO market");
        assertThat(runWex("book OLDCO --dir D")).contains("reopening", "halt reason news-pending");
        assertThat(runWex("admin status --dir D")).contains("OLDCO");
        killNodes(List.of(waitForPrimary()));

        reopenAtOnce("OLDCO");

        waitForItchEvent("OLDCO", "cross H 50@99000");
        assertThat(getItch().listAuctionEvents("OLDCO"))
                .containsSubsequence("state Q", "cross O 100@99000", "state T", "state H T1", "state Q T1");
    }

    private void listNewIssue() {
        runWex("admin list-symbol --dir D NEWCO 20 --halted");
        startWex("order enter --dir D --session 6 buy 10 NEWCO 21").expectFailure("halted");
        runWex("admin resume --dir D NEWCO --auction-in 3600");
        sendFixOrder(Side.BUY, 10, "NEWCO", "21.50", TimeInForce.DAY);
        enterOrder("sell 10 NEWCO 21");

        reopenAtOnce("NEWCO");

        waitForFixFills("9.90", "21.00");
        waitForItchEvent("NEWCO", "cross H 10@210000");
        assertThat(getItch().listAuctionEvents("NEWCO")).startsWith("state H IPO1", "state Q IPO1");
    }

    private void breakTrade() {
        sendFixOrder(Side.BUY, 20, "OLDCO", "10", TimeInForce.DAY);
        waitForFixFills("9.90", "21.00", "9.90");
        String matchId =
                getFix().listValues(ExecType.TRADE, SecondaryExecID.FIELD).get(2);

        runWex("admin break-trade --dir D " + matchId);
        runWex("admin break-trade --dir D " + matchId);

        startWex("admin break-trade --dir D 999999000").expectFailure("no trade of the current trading day");
        waitWhileReadingItch(
                "the break",
                () -> !getItch().getBrokenMatchNumbers().isEmpty()
                        && !getFix().listValues(ExecType.TRADE_CANCEL, ExecRefID.FIELD)
                                .isEmpty());
        assertThat(getItch().getBrokenMatchNumbers()).containsExactly(Long.parseLong(matchId));
        assertThat(getFix().listValues(ExecType.TRADE_CANCEL, ExecRefID.FIELD))
                .containsExactly(
                        getFix().listValues(ExecType.TRADE, ExecID.FIELD).get(2));
        assertThat(runWex("order reports --dir D --session 6")).contains("broken session=6");
    }

    private void pauseAtABand() {
        runWex("admin list-symbol --dir D VOLCO 10 --luld-tier 2");
        runWex("admin set-luld-tier --dir D --tier 1 VOLCO");
        assertThat(runWex("book VOLCO --dir D")).contains("price bands 9.50 to 10.50");
        enterOrder("sell 100 VOLCO 10.80");
        sendFixOrder(Side.BUY, 100, "VOLCO", "10.80", TimeInForce.DAY);
        assertThat(getFix().listValues(ExecType.REJECTED, Text.FIELD)).containsExactly("price band");

        sendFixOrder(Side.BUY, 100, "VOLCO", "10.50", TimeInForce.DAY);
        waitForItchEvent("VOLCO", "state P LUDP");
        sendFixOrder(Side.BUY, 100, "VOLCO", "10.80", TimeInForce.DAY);

        waitForItchEvent("VOLCO", "bands 102600-113400");
        waitForFixFills("9.90", "21.00", "9.90", "10.80");
        assertThat(getItch().listAuctionEvents("VOLCO"))
                .containsSubsequence(
                        "bands 90000-110000", "bands 95000-105000", "state P LUDP", "cross H 100@108000", "state T");
    }

    private void tradeHiddenShares() {
        runWex("admin list-symbol --dir D DARKCO 10");
        enterOrder("sell 500 DARKCO 10.00 --display-quantity 0");
        // Later orders are no larger than this MaxFloor, and so are displayed whole.
        getFix().addOrderFields(Map.of(MaxFloor.FIELD, "100"));
        sendFixOrder(Side.SELL, 1_000, "DARKCO", "10.01", TimeInForce.DAY);

        enterOrder("buy 630 DARKCO 10.01 --time-in-force ioc --min-quantity 630");

        waitWhileReadingItch(
                "the second slice", () -> getItch().getLevelQuantities().getOrDefault("DARKCO SELL 100100", 0L) == 70);
        assertThat(getItch().listAuctionEvents("DARKCO")).contains("hidden trade 500@100000");
        assertThat(runWex("book DARKCO --dir D")).containsPattern("\\b70\\b").doesNotContainPattern("\\b870\\b");
    }

    private void restrictShortSales() {
        runWex("admin list-symbol --dir D FALLCO 10");
        enterOrder("buy 200 FALLCO 9.00");
        enterOrder("sell 100 FALLCO 9.00 --short-sale short");

        sendFixOrder(Side.SELL_SHORT, 100, "FALLCO", "9.00", TimeInForce.DAY);

        assertThat(getFix().listValues(ExecType.REJECTED, Text.FIELD)).endsWith("short sale price");
        waitForItchEvent("FALLCO", "short sales 1");
    }

    private void closeByAuction() {
        sendFixOrder(Side.BUY, 30, "OLDCO", "10", TimeInForce.AT_THE_CLOSE);
        enterOrder("sell 30 OLDCO 9.80 --time-in-force on-close");

        runWex("admin close --dir D");

        waitForItchEvent("OLDCO", "cross C 30@98000");
        waitForFixFills("9.90", "21.00", "9.90", "10.80", "10.01", "10.01", "9.80");
    }

    private void verifyFilesAndNextDay(int tradingDay) throws IOException {
        Path directory = workingDirectory.resolve("D/days/" + tradingDay);
        assertThat(Files.readAllLines(directory.resolve("prices.csv")))
                .contains("OLDCO,9.90,9.90,9.80,9.80,180,3", "NEWCO,21.00,21.00,21.00,21.00,10,1");
        assertThat(Files.readString(directory.resolve("trades.csv")))
                .containsPattern(",OLDCO,\\d+,9.80,30,,auction,")
                .containsPattern(",OLDCO,\\d+,9.90,-20,buy,auction,");
        for (int index = 0; index < loads.size(); index++) {
            startWex("check O" + index + " --dir D").expectSafeHistory();
        }

        runWex("cluster start --dir D");
        runWex("admin next-day --dir D "
                + LocalDate.parse(Integer.toString(tradingDay), DateTimeFormatter.BASIC_ISO_DATE)
                        .plusDays(1));

        assertThat(Files.readString(workingDirectory.resolve("D/symbols.csv"))).contains("OLDCO,9.80,");
        assertThat(runWex("book FALLCO --dir D")).contains("short sales restricted");
    }

    /** A load has a fixed duration, and the steps take as long as this machine needs. */
    private void startLoadIfEnded() {
        if (loads.stream().noneMatch(load -> load.getHandle().isAlive())) {
            loads.add(startLoad("O" + loads.size(), LOAD_OPTIONS));
        }
    }

    /** Shortens a collection whose length has kept the test independent of this machine's speed. */
    private void reopenAtOnce(String symbol) {
        runWex("admin halt --dir D " + symbol);
        runWex("admin resume --dir D " + symbol + " --auction-in 0.1");
        WexProcess.waitUntil(
                "the reopening", () -> runWex("book " + symbol + " --dir D").contains("trading"));
    }

    private void enterOrder(String arguments) {
        assertThat(runWex("order enter --dir D --session 6 " + arguments)).startsWith("accepted ");
    }

    private void sendFixOrder(char side, int quantity, String symbol, String price, char timeInForce) {
        getFix().addOrderFields(Map.of(
                Symbol.FIELD, symbol, Price.FIELD, price, TimeInForce.FIELD, Character.toString(timeInForce)));
        getFix().sendOrderUntilNotBusy("order-" + getFix().getReports().size(), side, quantity);
    }

    private void waitForFixFills(String... expectedPrices) {
        List<String> prices = WexProcess.waitForValue(
                expectedPrices.length + " fills",
                () -> getFix().listValues(ExecType.TRADE, LastPx.FIELD),
                found -> found.size() >= expectedPrices.length);
        assertThat(prices).containsExactly(expectedPrices);
    }

    private void waitForItchEvent(String symbol, String event) {
        waitWhileReadingItch(
                symbol + " " + event, () -> getItch().listAuctionEvents(symbol).contains(event));
    }

    private void waitWhileReadingItch(String description, Callable<Boolean> condition) {
        WexProcess.waitUntil(description, () -> {
            getItch().receiveMessages(requireNonNull(itchEndpoint));
            return condition.call();
        });
    }

    private QuickFixMember getFix() {
        return requireNonNull(fixMember);
    }

    private ItchReader getItch() {
        return requireNonNull(itchReader);
    }
}
