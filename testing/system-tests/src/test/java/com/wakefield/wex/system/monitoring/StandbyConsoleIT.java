package com.wakefield.wex.system.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StandbyConsoleIT extends ConsoleTestBase {
    private static final String OPTIONS =
            "--publishers 1 --relays 1 --sessions 4 --set reserved_orders=1000 --standby-dir S --standby-base-port ";

    @AfterEach
    void stopStandby() {
        startWex("cluster stop --dir S").waitForExit();
    }

    @Test
    void shouldShowTheLagOfAStandbyGrowOnceTheActiveSiteIsGone() {
        createCluster(OPTIONS + reservePorts());
        NodeConfig replica = ClusterDirectory.load(workingDirectory.resolve("S"))
                .getReplicas(0)
                .get(0);

        browser.openPage("http://" + replica.getEndpoint(Service.HTTP) + "/");
        browser.waitForText("#status .blue", "Standby site, lag \\d.*s");
        browser.waitForText("#partition-0", "(?s).*replica-0-2\\s+lag \\d.*");
        runWex("cluster stop --dir D");

        browser.waitForText("#status .red", "Standby site, lag \\d.*s");
        browser.waitForText("#book", "only the active site publishes market data");
    }

    @Test
    void shouldShowAnUnreachableStandbyAndAPromotionAtTheActiveSite() {
        createCluster(OPTIONS + reservePorts());
        browser.openPage(getConsoleUrl("publisher-0-0"));
        browser.waitForText("#status", "Market open\\s+" + ALL_READY);

        runWex("cluster stop --dir S");
        browser.waitForText("#status", "Standby site unreachable");
        runWex("cluster start --dir S");
        browser.waitForText("#status", "Market open\\s+" + ALL_READY);
        runWex("cluster promote --dir S");

        browser.waitForText("#day-events", "publisher-0-0 has stopped because its site is now (fenced|standby)");
        assertThat(browser.findElement("#day-events").getText()).doesNotContain("has ended its trading day");
    }
}
