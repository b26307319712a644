package com.wakefield.wex.load.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkProxyTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int TIMEOUT_MS = 60_000;

    private final LinkProxy proxy = new LinkProxy();
    private final NodeConfig clientNode = createNode("client", 1);
    private Socket client;
    private Socket server;

    @BeforeEach
    void connectThroughProxy() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 0, LOOPBACK)) {
            NodeConfig route = proxy.addRoutes(clientNode, createNode("server", listener.getLocalPort()));
            proxy.start();
            client = new Socket(LOOPBACK, route.getEndpoint(Service.LINK).port());
            server = listener.accept();
        }
        client.setSoTimeout(TIMEOUT_MS);
        server.setSoTimeout(TIMEOUT_MS);
    }

    @AfterEach
    void closeSockets() {
        CloseHelper.closeAll(client, server, proxy);
    }

    @Test
    void shouldForwardMoreBytesThanItsBuffersHold() throws IOException {
        byte[] bytes = new byte[16 << 20];
        new Random(1).nextBytes(bytes);
        FutureTask<Void> writer = new FutureTask<>(() -> {
            client.getOutputStream().write(bytes);
            client.close();
            return null;
        });
        new Thread(writer).start();

        assertThat(server.getInputStream().readAllBytes()).isEqualTo(bytes);
    }

    @Test
    void shouldHoldOnlyTheBlockedDirectionUntilItIsRestored() throws IOException {
        proxy.setBlocked(clientNode, true, false);
        server.getOutputStream().write(1);
        client.getOutputStream().write(2);

        assertThat(server.getInputStream().read()).isEqualTo(2);
        client.setSoTimeout(100);
        assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

        proxy.setBlocked(clientNode, false, false);
        client.setSoTimeout(TIMEOUT_MS);
        assertThat(client.getInputStream().read()).isEqualTo(1);
    }

    @Test
    void shouldDelayDataAndThenTheEndOfTheStream() throws IOException {
        long delayNs = 200_000_000;
        proxy.setDelayNs(clientNode, delayNs);
        long startNs = System.nanoTime();
        client.getOutputStream().write(new byte[] {1, 2});
        client.close();

        assertThat(server.getInputStream().readAllBytes()).containsExactly(1, 2);
        assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(delayNs);
    }

    @Test
    void shouldCloseBothEndsOfAConnection() throws IOException {
        proxy.closeConnections(clientNode);

        assertThat(client.getInputStream().read()).isEqualTo(-1);
        assertThat(server.getInputStream().read()).isEqualTo(-1);
    }

    private static NodeConfig createNode(String name, int port) {
        return new NodeConfig(name, NodeKind.REPLICA, LOOPBACK.getHostAddress(), Map.of(Service.LINK, port), 0, 0, 1);
    }
}
