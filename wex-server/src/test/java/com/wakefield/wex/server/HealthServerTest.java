package com.wakefield.wex.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Node;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HealthServerTest {
    private static final String VALID_REQUEST = "GET /health HTTP/1.0\r\n\r\n";

    private Endpoint endpoint;

    @AutoClose
    private HealthServer server;

    @BeforeEach
    void startServer() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            endpoint = new Endpoint(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
        }
        server = new HealthServer(endpoint, () -> new Health("gateway-1", 1, "data", Node.Role.UP, true), () -> "");
    }

    @ParameterizedTest
    @CsvSource({"garbage, 400", "GET /%zz HTTP/1.0, 400", "GET /other HTTP/1.0, 404", "PUT /health HTTP/1.0, 405"})
    void shouldAnswerABadRequestWithAnErrorStatusAndKeepServing(String requestLine, int expectedStatus)
            throws IOException {
        assertThat(sendRequest(requestLine + "\r\n\r\n")).startsWith("HTTP/1.1 " + expectedStatus);
        assertThat(sendRequest(VALID_REQUEST)).startsWith("HTTP/1.1 200");
    }

    @Test
    void shouldServeOthersWhileARequestIsIncompleteAndThenCloseIt() throws IOException {
        try (Socket stalled = new Socket(endpoint.host(), endpoint.port())) {
            stalled.getOutputStream().write("GET /hea".getBytes(US_ASCII));

            assertThat(sendRequest(VALID_REQUEST)).startsWith("HTTP/1.1 200");
            assertThat(stalled.getInputStream().read()).isEqualTo(-1);
        }
    }

    private String sendRequest(String request) throws IOException {
        try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        }
    }
}
