package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

class ConsoleIT extends SystemTestBase {
    private static final String DEMO =
            "demo --keep --work-dir work --seconds 3 --rate 500 --subscribers 0 " + TINY_CLUSTER;

    @Test
    void shouldShowTheKeptDemoClusterThroughAFailoverAndTheLossOfItsServer() throws IOException {
        try (Browser browser = new Browser(workingDirectory.resolve("profile"), reservePorts())) {
            WexProcess demo = startWex(DEMO + allocatePorts());
            demo.waitForExit();
            Files.createSymbolicLink(workingDirectory.resolve("D"), Path.of(findInOutput(demo, "stop --dir (.+)")));
            startWex("load --dir D --output O --profile steady --rate 500 --seconds 600");

            browser.openPage(findInOutput(demo, "Console: +(.+)"));

            expectTrading(browser);
            expectSymbolSelection(browser);
            expectFailover(browser);
            assertThat(browser.readLog()).isEmpty();
            expectLinkToAnotherConsole(browser);
        }
    }

    private static void expectTrading(Browser browser) {
        browser.waitForText("#status", "Market open\\s+(\\d+) of \\1 nodes ready");
        browser.waitForText("#partition-0", "3 of 3 copies");
        browser.waitForText("#partition-0 .backup", "lag [\\d.]+ k?B");
        browser.waitForText("#figures", "Order messages/s\\s+[4-6]\\d\\d\\s");
        browser.waitForText("#figures", "Save latency p99\\s+\\d.*\\s+Feed staleness p99\\s+\\d");
        browser.waitForText("#book h3", "ACME");
        browser.waitForText("#book .bids", "\\d+\\.\\d\\d");
        browser.waitForText("#trades", "\\d\\d:\\d\\d:\\d\\d \\d+\\.\\d\\d");
        browser.waitForAttribute("#charts .line", "d", "^M[\\d.,]+L[\\d.,]+");
        browser.waitForAttribute("#relay-tree .link.up", "d", "^M[\\d.,]+ C");
    }

    private static void expectSymbolSelection(Browser browser) {
        browser.findElement("input").sendKeys("<b>X</b>", Keys.ENTER);
        browser.waitForText("#book", "<b>X</b>: unknown symbol");

        browser.waitForText("#hot-symbols", "[A-Z]+\\s+\\d+");
        browser.findElement("#hot-symbols a").click();
        browser.waitForText("#book h3", "volume");
    }

    private void expectFailover(Browser browser) {
        JsonNode primary = waitForPrimary();

        killNodes(List.of(primary));

        browser.waitForText("#partition-0 .down", primary.get("name").asText());
        browser.waitForText("#partition-0", "2 of 3 copies");
        browser.waitForText("#partition-0 .primary", "replica-0-");
        browser.waitForText("#changes", "is primary in epoch");
    }

    private void expectLinkToAnotherConsole(Browser browser) {
        killNodes(findNodes(hasField("kind", "publisher")));

        browser.waitForText("#connection", "Lost the connection");
        browser.findElement("#connection a").click();
        browser.waitForText("#changes", "publisher-0-0 is down");
    }

    private static String findInOutput(WexProcess process, String regex) {
        Matcher matcher = Pattern.compile(regex).matcher(process.readOutput());
        assertThat(matcher.find()).as(process::toString).isTrue();
        return matcher.group(1);
    }
}
