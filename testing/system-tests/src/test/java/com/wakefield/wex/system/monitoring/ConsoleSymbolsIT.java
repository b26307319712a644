package com.wakefield.wex.system.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the console says about symbols: their pauses, rates and trades. */
class ConsoleSymbolsIT extends ConsoleTestBase {
    @BeforeEach
    void openConsole() {
        createCluster("--publishers 1 --relays 1 --sessions 4 --set reserved_orders=1000 --set warm_up=false");
        browser.openPage(getConsoleUrl("relay-1-0"));
        browser.waitForText("#status", ALL_READY);
    }

    @Test
    void shouldListSymbolsThatArePausedOrAwaitTheirReopening() {
        runWex("admin list-symbol --dir D NEWCO 100.00 --luld-tier 1");
        enterOrder(1, "buy 100 NEWCO 105.00");
        runWex("admin halt --dir D ACME");
        runWex("admin resume --dir D ACME --auction-in 900");

        browser.waitForText("#halted-symbols", "ACME until auction\\s+NEWCO until auction");
        browser.waitForText("#status", "2 symbols paused until an auction");
        runWex("admin halt --dir D ACME");
        browser.waitForText("#status", "1 symbol halted\\s+1 symbol paused until an auction");
    }

    @Test
    void shouldMarkARateThatLacksTheShareOfAGateway() {
        Object rates = browser.runScript("""
                return Promise.all([import("./cluster.js"), import("./symbols.js")]).then(([{ Cluster }, symbols]) => {
                  const cluster = new Cluster();
                  cluster.applyTopology({ nodes: ["short", "full"].map((name) => ({ name, kind: "gateway" })) });
                  const addRates = (name, rates) => cluster.applyNodeEvent({
                    type: "sample", name, ready: true, metrics: { hot_symbol_messages_per_second: rates },
                    order_latency_counts: {} });
                  const otherRates = Object.fromEntries(Array.from({ length: 98 }, (_, index) => [`S${index}`, 5]));
                  addRates("short", { BOTH: 50, SHORT: 40 });
                  addRates("full", { BOTH: 50, FULL: 30, ...otherRates });
                  return symbols.createHotSymbols(cluster).slice(0, 3).map((row) => row.lastChild.textContent).join();
                });""");

        assertThat(rates).isEqualTo("100,≥40,30");
    }

    /**
     * The second scripted update, at the time of the real break, has three new trades of 100 shares and the break of a
     * trade of 50.
     */
    @Test
    void shouldNotSubtractABreakFromNewTrades() {
        runWex("admin list-symbol --dir D NEWCO 1.00");
        enterOrder(1, "buy 50 NEWCO 1.00");
        String matchId = enterOrder(2, "sell 50 NEWCO 1.00").replaceFirst("(?s).*match_id=(\\d+).*", "$1");
        runWex("admin break-trade --dir D " + matchId);
        browser.waitForText("#day-events", "break-trade");

        Object rows = browser.runScript("""
                const waitForEvent = (pattern) => new Promise((resolve) => {
                  const source = new EventSource("events?symbol=NEWCO");
                  source.onmessage = ({ data }) => {
                    if (pattern.test(data)) {
                      source.close();
                      resolve(JSON.parse(data));
                    }
                  };
                });
                return Promise.all([import("./cluster.js"), import("./book.js"),
                    waitForEvent(/break-trade/), waitForEvent(/"trade_count":0/)])
                  .then(([{ Cluster }, { BookPanel }, event, book]) => {
                    const cluster = new Cluster();
                    const panel = new BookPanel();
                    [[-50, 50, 1], [0, 300, 3], [100, 300, 3], [200, 400, 4]].forEach(([offsetMs, volume, trade_count]) =>
                      panel.applyEvent({ ...book, stale: false, last_price: "1.00", volume, trade_count,
                        timestamp_ns: String(BigInt(book.timestamp_ns) + BigInt(offsetMs * 1e6)) }));
                    cluster.dayEvents.addEvent(event);
                    return [...panel.createContent(cluster).at(-1).rows].slice(1)
                      .map((row) => [...row.cells].map((cell) => cell.textContent).join(" ")).join();
                  });""");

        assertThat((String) rows).matches("\\d\\d:[^,]+ 1.00 100 1,earlier 1.00 300 3");
    }
}
