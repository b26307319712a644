package com.wakefield.wex.system.days;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.launcher.Launcher;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;

class ThirtyDaysIT extends SystemTestBase {
    private static final int DAY_COUNT = 30;

    /** The gateway's file limit of 512 allows 256 sockets. */
    private static final int CONNECTIONS_PER_DAY = 40;

    @Test
    void shouldAdmitClientsAfterEveryDayEndedWithOpenConnections() throws IOException {
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price\nACME,10\n");
        createCluster("--sessions 1 --symbols listed.csv --set reserved_orders=1000 --set warm_up=false");
        killNodes(findNodes(hasField("kind", "gateway")));
        startGatewayWithFileLimit();
        waitForNodes(4, hasField("ready", true));
        List<Long> pids = findPids();
        ClusterConfig config = loadClusterConfig();
        Endpoint endpoint = config.getNodes(NodeKind.GATEWAY).get(0).getEndpoint(Service.ORDER);
        runWex("admin close --dir D");

        for (int dayIndex = 1; dayIndex <= DAY_COUNT; dayIndex++) {
            List<Socket> sockets = new ArrayList<>();
            try {
                while (sockets.size() < CONNECTIONS_PER_DAY) {
                    sockets.add(new Socket(endpoint.host(), endpoint.port()));
                }
                runWex("admin next-day --dir D "
                        + ClusterDay.parseDate(config.tradingDay()).plusDays(dayIndex));
            } finally {
                CloseHelper.closeAll(sockets);
            }
            assertThat(workingDirectory.resolve("D/logs/gateway-0.log"))
                    .content()
                    .doesNotContain("open file limit");
        }

        runWex("admin open --dir D");
        enterFirstOrder("order enter --dir D buy 1 ACME 10");
        assertThat(findPids()).isEqualTo(pids);
    }

    private void startGatewayWithFileLimit() throws IOException {
        ProcessBuilder builder =
                Launcher.createProcessBuilder("node", "--dir=D", "--name=gateway-0", "--exit-with-parent");
        builder.command().addAll(0, List.of("sh", "-c", "ulimit -n 512 && exec \"$@\"", "sh"));
        builder.environment().put("WEX_JAVA_OPTS", WexProcess.JAVA_OPTIONS);
        builder.directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(workingDirectory.resolve("D/logs/gateway-0.log").toFile())
                .start();
    }
}
