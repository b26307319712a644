package com.wakefield.wex.system.monitoring;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StandbyConsoleIT extends ConsoleTestBase {
    @AfterEach
    void stopStandby() {
        startWex("cluster stop --dir S").waitForExit();
    }

    @Test
    void shouldShowTheLagOfAStandbyGrowOnceTheActiveSiteIsGone() {
        createCluster("--sessions 4 --set reserved_orders=1000 --standby-dir S --standby-base-port " + reservePorts());
        NodeConfig replica = ClusterDirectory.load(workingDirectory.resolve("S"))
                .getReplicas(0)
                .get(0);

        browser.openPage("http://" + replica.getEndpoint(Service.HTTP) + "/");
        browser.waitForText("#status .blue", "Standby site, lag \\d.*s");
        browser.waitForText("#partition-0", "(?s).*replica-0-2\\s+lag \\d.*");
        runWex("cluster stop --dir D");

        browser.waitForText("#status .red", "Standby site, lag \\d.*s");
    }
}
