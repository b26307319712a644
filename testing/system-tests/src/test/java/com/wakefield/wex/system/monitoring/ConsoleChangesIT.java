package com.wakefield.wex.system.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** An open page while the cluster gains nodes and symbols, and loses a partition. */
class ConsoleChangesIT extends ConsoleTestBase {
    private static final String OPTIONS =
            "--publishers 1 --relays 1 --sessions 4 --set reserved_orders=1000 --set warm_up=false";

    @Test
    void shouldShowAddedNodesAsPlannedAndLinkToTheirConsoles() throws IOException {
        createCluster(OPTIONS);
        browser.openPage(getConsoleUrl("relay-1-0"));
        browser.waitForText("#status", ALL_READY);
        browser.waitForText("#nodes", "relay-1-0 up 127.0.0.1 [\\d.]+ \\wB \\d+\\.\\d+\\.\\d+");
        browser.runScript("const nodes = document.querySelector('#nodes'); window.downRows = new Set();"
                + "new MutationObserver(() => nodes.querySelectorAll('.down').forEach((row) => downRows.add(row.textContent)))"
                + ".observe(nodes, { subtree: true, childList: true, attributes: true });");

        runWex("admin add-node --dir D relay-1-1 --kind relay --tier 1 --host 127.0.0.1" + allocatePorts());
        runWex("cluster start --dir D");
        browser.waitForText("#nodes", "relay-1-1 up");
        runWex("admin close --dir D");
        LocalDate today =
                LocalDate.parse(Integer.toString(loadClusterConfig().tradingDay()), DateTimeFormatter.BASIC_ISO_DATE);
        runWex("admin next-day --dir D " + today.plusDays(1) + " --partitions 2" + allocatePorts());
        browser.waitForText("#partition-1", "3 of 3 copies");
        browser.waitForText("#status", ALL_READY);
        browser.saveScreenshots("added-partition");
        assertThat(browser.runScript("return [...downRows].join()")).isEqualTo("");

        killNode("relay-1-0");
        killNode("publisher-0-0");
        browser.waitForText("#connection", "Other consoles:(?s).*relay-1-1");
        browser.runScript("window.scrollTo(0, document.body.scrollHeight)");
        assertThat(browser.runScript(
                        "return scrollY > 0 && document.querySelector('#connection').getBoundingClientRect().top >= 0"))
                .isEqualTo(true);
        browser.openPage(getConsoleUrl("gateway-0"));
        browser.waitForText("#day-events", "publisher-0-0 is down");
    }

    @Test
    void shouldFindANewListingAndRecordAnOutage() {
        createCluster("--partitions 2 " + OPTIONS);
        browser.openPage(getConsoleUrl("publisher-0-0"));
        browser.findElement("input").sendKeys("newco", Keys.ENTER);
        browser.waitForText("#book", "newco: unknown symbol");
        runWex("admin list-symbol --dir D NEWCO 5");
        WexProcess.waitUntil("the book of NEWCO", () -> {
            browser.findElement("input").sendKeys("newco", Keys.ENTER);
            return browser.findElement("#book").getText().contains("NEWCO");
        });
        enterOrder(1, "buy 100 NEWCO 5");
        browser.waitForText("#book .bids", "100 \\(1\\)");

        killNodes(findNodes(node -> node.get("name").asText().startsWith("replica-1-")));
        browser.waitForText("#day-events", "gateway-0 has stopped trading for lack of a primary in partition 1");
        browser.waitForText("#gateways", "gateway-0\\s+0/s · partial");
        browser.saveScreenshots("partition-down");
        runWex("cluster start --dir D");
        browser.waitForText("#day-events", "gateway-0 trades again in partition 1");

        killNodes(findNodes(node -> node.get("name").asText().matches("relay-.*|publisher-1-0")));
        browser.waitForText("#relay-tree .down", "publisher-1-0|relay-1-0");
        browser.findElement("input").sendKeys(findSymbol(0), Keys.ENTER);
        browser.waitForText("#book", "Waiting for a relay");
        browser.findElement("input").sendKeys(findSymbol(1), Keys.ENTER);
        browser.waitForText("#book", "no current publisher of partition 1");
    }

    private String findSymbol(int partition) {
        return loadClusterConfig().listings().stream()
                .filter(listing -> listing.partition() == partition)
                .findFirst()
                .orElseThrow()
                .symbol();
    }
}
