package com.wakefield.wex.system.trading;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.auth.CredentialLease;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway, publisher or relay that is paused during a change of the configuration. */
class PausedGatewayIT extends SystemTestBase {
    @ParameterizedTest
    @CsvSource({"GATEWAY, ORDER, NATIVE", "PUBLISHER, FEED, FEED", "RELAY, FEED, FEED"})
    void shouldNotAuthenticateAPasswordThatWasRotatedDuringThePause(
            NodeKind kind, Service service, AccessProtocol protocol) throws IOException {
        createCluster("--gateways 1 --sessions 2 --set reserved_orders=1000"
                + (kind == NodeKind.GATEWAY ? "" : " --publishers 1 --relays 1"));
        ClusterConfig config = loadClusterConfig();
        NodeConfig node = config.getNodes(kind).get(0);
        Endpoint endpoint = node.getEndpoint(service);
        Credentials oldCredentials = config.getAccounts(protocol).get(0).credentials();
        List<JsonNode> nodes = waitForNodes(1, hasField("name", node.name()));

        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            // Loads the client's classes, so that the second handshake is faster than a poll of the configuration.
            RawConnection earlierConnection = RawConnection.connect(loop, endpoint, oldCredentials);
            runUntilHandshakeEnds(loop, earlierConnection);
            earlierConnection.close();
            RawConnection connection;
            sendSignal("STOP", nodes);
            try {
                runWex("admin rotate-credential --dir D --timeout 10 " + oldCredentials.username());
                connection = RawConnection.connect(loop, endpoint, oldCredentials);
            } finally {
                sendSignal("CONT", nodes);
            }
            runUntilHandshakeEnds(loop, connection);

            assertThat(connection.getCloseText()).containsAnyOf("wrong password", CredentialLease.EXPIRY_TEXT);
        }
    }

    @Test
    void shouldNotAuthenticateARotatedPasswordAtNodesThatCannotPoll() throws IOException {
        createCluster("--gateways 1 --sessions 2 --set reserved_orders=1000 --publishers 1 --relays 0");
        ClusterConfig config = loadClusterConfig();
        Credentials oldCredentials =
                config.getAccounts(AccessProtocol.NATIVE).get(0).credentials();
        List<JsonNode> clientNodes = waitForNodes(2, hasField("kind", "gateway").or(hasField("kind", "publisher")));
        List<JsonNode> replicas = waitForNodes(3, hasField("kind", "replica"));
        Endpoint gateway = config.getNodes(NodeKind.GATEWAY).get(0).getEndpoint(Service.ORDER);
        Endpoint publisher = config.getNodes(NodeKind.PUBLISHER).get(0).getEndpoint(Service.FEED);
        Credentials feedCredentials =
                config.getAccounts(AccessProtocol.FEED).get(0).credentials();

        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            sendSignal("STOP", clientNodes);
            try {
                runWex("admin rotate-credential --dir D --timeout 10 " + oldCredentials.username());
                sendSignal("STOP", replicas);
                sendSignal("CONT", clientNodes);
                for (RawConnection connection : List.of(
                        RawConnection.connect(loop, gateway, oldCredentials),
                        RawConnection.connect(loop, publisher, feedCredentials))) {
                    runUntilHandshakeEnds(loop, connection);
                    assertThat(connection.isOpen()).isFalse();
                    assertThat(connection.getCloseText()).contains(CredentialLease.EXPIRY_TEXT);
                }
            } finally {
                sendSignal("CONT", clientNodes);
                sendSignal("CONT", replicas);
            }

            WexProcess.waitUntil("a login with a valid password", () -> {
                RawConnection connection = RawConnection.connect(loop, publisher, feedCredentials);
                runUntilHandshakeEnds(loop, connection);
                return connection.isOpen();
            });
        }
    }

    private static void runUntilHandshakeEnds(EventLoop loop, RawConnection connection) {
        long deadlineNs = loop.refreshTime() + TimeUnit.SECONDS.toNanos(60);
        loop.runUntil(() -> connection.isOpen() || connection.isClosed() || loop.getNowNs() > deadlineNs, 0);
    }
}
