package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.config.TextFiles;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A gateway that is paused during a change of the configuration. */
class PausedGatewayIT extends SystemTestBase {
    @Test
    void shouldNotAuthenticateAPasswordThatWasRotatedDuringThePause() throws IOException {
        createCluster("--gateways 1 --sessions 2 --set reserved_orders=1000");
        ClusterConfig config = loadClusterConfig();
        Endpoint endpoint = config.getNodes(NodeKind.GATEWAY).get(0).getEndpoint(Service.ORDER);
        Credentials oldCredentials = config.accounts().get(0).credentials();
        List<JsonNode> gateways = waitForNodes(1, hasField("kind", "gateway"));

        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            // Loads the client's classes, so that the second handshake is faster than a poll of the configuration.
            RawConnection earlierConnection = RawConnection.connect(loop, endpoint, oldCredentials);
            runUntilHandshakeEnds(loop, earlierConnection);
            earlierConnection.close();
            RawConnection connection;
            sendSignal("STOP", gateways);
            try {
                runWex("admin rotate-credential --dir D --timeout 10 " + oldCredentials.username());
                connection = RawConnection.connect(loop, endpoint, oldCredentials);
            } finally {
                sendSignal("CONT", gateways);
            }
            runUntilHandshakeEnds(loop, connection);

            if (connection.isOpen() || connection.getCloseText().contains("revoked")) {
                assertThat(TextFiles.read(workingDirectory.resolve("D/logs/gateway-0.log")))
                        .as("the log of a gateway that has authenticated the old password")
                        .contains("no replicas have confirmed the configuration");
            } else {
                assertThat(connection.getCloseText()).contains("wrong password");
            }
        }
    }

    private static void runUntilHandshakeEnds(EventLoop loop, RawConnection connection) {
        long deadlineNs = loop.refreshTime() + TimeUnit.SECONDS.toNanos(60);
        loop.runUntil(() -> connection.isOpen() || connection.isClosed() || loop.getNowNs() > deadlineNs, 0);
    }
}
