package com.wakefield.wex.system.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The console of a cluster under load. */
class ConsoleIT extends ConsoleTestBase {
    private static final int FLOOD_WINDOW = 20;
    private static final String DEMO =
            "demo --keep --work-dir work --seconds 3 --rate 500 --subscribers 0 " + TINY_CLUSTER;

    @Test
    void shouldShowTheKeptDemoClusterThroughAStallAFailoverAndTheLossOfItsServer() throws IOException {
        WexProcess demo = startWex(DEMO + allocatePorts());
        demo.waitForExit();
        Files.createSymbolicLink(workingDirectory.resolve("D"), Path.of(findInOutput(demo, "stop --dir (.+)")));
        startWex("load --dir D --output O --profile steady --rate 500 --seconds 600");

        browser.openPage(findInOutput(demo, "Console: +(.+)"));

        expectTrading();
        expectSymbolSelection();
        expectTheFocusedSymbolToKeepItsRow();
        expectAFloodingMember();
        expectAStallInTheLatencyAndTheBusyShare();
        expectFailover();
        assertThat(browser.readLog()).isEmpty();
        expectLinkToAnotherConsole();
    }

    private void expectTrading() {
        browser.waitForText("#status", "Market open\\s+" + ALL_READY);
        browser.waitForText("#partition-0", "3 of 3 copies");
        browser.waitForText("#partition-0 .backup", "lag [\\d.]+ k?B");
        browser.waitForText("#figures", "Order messages/s\\s+[4-6]\\d\\d\\s");
        browser.waitForText("#figures", "Order latency p99\\s+\\d(?s).*Feed staleness p99\\s+\\d");
        browser.waitForText("#book h3", "ACME");
        browser.waitForText("#book .bids", "\\d+\\.\\d\\d");
        browser.waitForText("#trades", "\\d\\d:\\d\\d:\\d\\d E[SD]T \\d+\\.\\d\\d");
        browser.waitForAttribute("#charts .line", "d", "^M[\\d.,]+L[\\d.,]+");
        browser.waitForAttribute("#relay-tree .link.up", "d", "^M[\\d.,]+ C");
    }

    private void expectSymbolSelection() {
        browser.findElement("input").sendKeys("<b>X</b>", Keys.ENTER);
        browser.waitForText("#book", "<b>X</b>: unknown symbol");
        browser.waitForText("#hot-symbols", "[A-Z]+\\s+\\d+");
        browser.findElement("#hot-symbols a").click();
        browser.waitForText("#book h3", "volume");
    }

    /** At this rate, the lower ranks differ from second to second. */
    private void expectTheFocusedSymbolToKeepItsRow() {
        String readRanking =
                "return [...document.querySelectorAll('#hot-symbols .name')].map((name) => name.textContent)";
        browser.waitForText("#hot-symbols a:nth-child(6)", "[A-Z]");
        Object focusedSymbol = browser.runScript("""
                const row = document.querySelector("#hot-symbols a:nth-child(6)");
                row.focus();
                return row.firstChild.textContent;""");

        for (int changeCount = 0; changeCount < 3; changeCount++) {
            Object ranking = browser.runScript(readRanking);
            WexProcess.waitUntil("another ranking", () -> !ranking.equals(browser.runScript(readRanking)));
            assertThat(browser.runScript("return document.activeElement.firstChild.textContent"))
                    .isEqualTo(focusedSymbol);
        }
    }

    /** Its orders are priced off the tick, so the symbol has messages without events. */
    private void expectAFloodingMember() {
        runWex("admin add-member --dir D flooder");
        ClusterConfig config = loadClusterConfig();
        Account account = config.accounts().stream()
                .filter(candidate -> candidate.member().equals("flooder"))
                .findFirst()
                .orElseThrow();
        String symbol = config.listings().get(config.listings().size() - 1).symbol();
        SessionOptions options = new SessionOptions(
                List.of(config.getNodes(NodeKind.GATEWAY).get(0).getEndpoint(Service.ORDER)),
                account.credentials(),
                config.tradingDay());
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<Void> flood =
                CompletableFuture.runAsync(() -> sendFlood(options, Symbols.encode(symbol), isStopped));
        try {
            browser.waitForText("#hot-members tr:nth-child(2)", "^" + account.session() + " \\d");
            browser.waitForText("#hot-symbols", "(?m)^" + Pattern.quote(symbol) + "\\s+–\\s+\\d");
            browser.saveScreenshots("flood");
        } finally {
            isStopped.set(true);
            flood.join();
        }
    }

    private static void sendFlood(SessionOptions options, long symbol, AtomicBoolean isStopped) {
        try (EventLoop loop = new EventLoop(new SystemPlatform());
                TradingSession session = new TradingSession(loop, options, report -> {})) {
            while (!isStopped.get()) {
                loop.runOnce(MILLISECONDS.toNanos(1));
                while (session.isCaughtUp() && session.getUnansweredCount() < FLOOD_WINDOW) {
                    session.enter(
                            session.getNextOrderId(), symbol, Side.BUY, 1, Prices.parse("1.0001"), TimeInForce.DAY);
                }
            }
        }
    }

    /** Cancels wait until the backups return, and new orders get busy. */
    private void expectAStallInTheLatencyAndTheBusyShare() throws IOException {
        List<JsonNode> backups = waitForNodes(2, hasField("role", "backup"));

        sendSignal("STOP", backups);
        browser.waitForText("#status .red", "Market unavailable");
        browser.waitForText("#figures", "Busy replies\\s+[1-9]\\d%");
        browser.waitForText("#hot-members", "(?m)^\\d+ \\S+ [1-9]");
        sendSignal("CONT", backups);

        browser.waitForText("#figures", "Order latency p99\\s+[\\d.]+ s");
        browser.waitForText("#status", ALL_READY);
    }

    private void expectFailover() {
        JsonNode primary = waitForPrimary();

        killNodes(List.of(primary));

        browser.waitForText("#partition-0 .down", primary.get("name").asText());
        browser.waitForText("#partition-0", "2 of 3 copies");
        browser.waitForText("#partition-0 .primary", "replica-0-");
        browser.waitForAttribute("#charts .marker.unplanned", "x1", "\\d");
    }

    private void expectLinkToAnotherConsole() {
        killNode("publisher-0-0");

        browser.waitForText("#connection", "Lost the connection to publisher-0-0");
        browser.saveScreenshots("disconnected");
        browser.findElement("#connection a").click();
        browser.waitForText("#day-events", "publisher-0-0 is down");
    }

    private static String findInOutput(WexProcess process, String regex) {
        Matcher matcher = Pattern.compile(regex).matcher(process.readOutput());
        assertThat(matcher.find()).as(process::toString).isTrue();
        return matcher.group(1);
    }
}
