package com.wakefield.wex.system;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A system test with a browser. */
abstract class ConsoleTestBase extends SystemTestBase {
    static final String ALL_READY = "(\\d+) of \\1 nodes ready";

    Browser browser;

    @BeforeEach
    void startBrowser() {
        browser = new Browser(workingDirectory.resolve("profile"), reservePorts());
    }

    @AfterEach
    void closeBrowser() {
        CloseHelper.close(browser);
    }

    String getConsoleUrl(String nodeName) {
        ClusterConfig config = loadClusterConfig();
        NodeConfig node = config.nodes().stream()
                .filter(candidate -> candidate.name().equals(nodeName))
                .findAny()
                .orElseThrow();
        return config.tls().getHttpUri(node, "/").toString();
    }

    /** Repeats the order while a pause of this machine makes the exchange answer busy. */
    void enterOrder(int session, String order) {
        WexProcess.waitUntil("the order " + order, () -> {
            WexProcess command = startWex("order enter --dir D --session " + session + " " + order);
            if (command.waitForExit() != 0) {
                command.expectFailure("busy");
                return false;
            }
            return true;
        });
    }

    void killNode(String nodeName) {
        killNodes(findNodes(hasField("name", nodeName)));
    }

    /** Returns the new day as YYYY-MM-DD. */
    String startNextDay() {
        String today = Integer.toString(loadClusterConfig().tradingDay());
        LocalDate nextDay =
                LocalDate.parse(today, DateTimeFormatter.BASIC_ISO_DATE).plusDays(1);
        runWex("admin next-day --dir D " + nextDay);
        return nextDay.toString();
    }
}
