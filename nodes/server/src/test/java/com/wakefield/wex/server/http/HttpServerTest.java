package com.wakefield.wex.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.auth.UnauthenticatedConnections;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest {
    private static final String OK_PREFIX = "HTTP/1.1 200";
    private static final String LARGE_EVENT = "é".repeat(100_000);
    private static final int BACKLOG_COUNT = 2 * EventStream.MAX_PENDING_BYTES / LARGE_EVENT.length();

    private final EventStreams streams = new EventStreams();
    private final List<Socket> sockets = new ArrayList<>();

    @AutoClose
    private final TestHttpServer server = new TestHttpServer();

    @BeforeEach
    void startServer() throws IOException {
        server.getServer().addRoute("/health", exchange -> exchange.sendText(HttpResponseStatus.OK, "ready"));
        server.getServer()
                .addRoute(
                        "/events",
                        exchange -> streams.openStream(exchange).ifPresent(stream -> stream.sendEvent("first")));
        server.getServer()
                .addRoute(
                        "/nodes",
                        server.getAccess()
                                .restrictRoute(exchange ->
                                        streams.openStream(exchange).ifPresent(stream -> stream.sendEvent("node"))));
        server.getServer().addRoute("/exception", exchange -> {
            throw new IllegalStateException("a defect in a route");
        });
        server.getServer().addRoute("/error", exchange -> {
            throw new StackOverflowError("a defect in a route");
        });
        server.getServer()
                .addRoute(
                        "/backlog",
                        exchange -> streams.openStream(exchange).ifPresent(stream -> {
                            stream.sendBacklog(Collections.nCopies(BACKLOG_COUNT, LARGE_EVENT));
                            stream.sendEvent("live");
                        }));
        server.startListening();
    }

    @AfterEach
    void closeSockets() {
        CloseHelper.closeAll(sockets);
    }

    @ParameterizedTest
    @CsvSource({
        "garbage, 400",
        "GET /%zz HTTP/1.0, 400",
        "GET /health?a=%zz HTTP/1.0, 400",
        "GET /other HTTP/1.0, 404",
        "PUT /health HTTP/1.0, 405"
    })
    void shouldAnswerABadRequestWithAnErrorStatusAndKeepServing(String requestLine, int expectedStatus)
            throws IOException {
        assertThat(server.sendRequest(requestLine)).startsWith("HTTP/1.1 " + expectedStatus);
        assertThat(server.fetchPage("/health")).startsWith(OK_PREFIX);
    }

    @Test
    void shouldServeOthersWhileRequestsAreIncompleteAndThenCloseThem() throws IOException {
        for (int index = 0; index < 200; index++) {
            sockets.add(server.connectAndSend("GET /hea"));
        }

        assertThat(server.fetchPage("/health")).startsWith(OK_PREFIX);
        for (Socket stalled : sockets) {
            assertThat(stalled.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void shouldEvictTheOldestIdleConnectionsAndKeepServingRequestsAndStreams()
            throws IOException, InterruptedException {
        BlockingQueue<String> events = server.followStream("/events");
        assertThat(events.take()).isEqualTo("first");

        for (int index = 0; index < UnauthenticatedConnections.MAX_COUNT + 10; index++) {
            sockets.add(server.connectAndSend(""));
        }

        assertThat(server.fetchPage("/health")).startsWith(OK_PREFIX);
        assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
        server.getServer().getExecutor().execute(() -> streams.broadcastEvent("second"));
        assertThat(events.take()).isEqualTo("second");
    }

    @Test
    void shouldOpenANodesStreamOnlyWithTheClustersToken() throws IOException, InterruptedException {
        assertThat(server.fetchPage("/nodes")).startsWith("HTTP/1.1 403");
        assertThat(server.sendRequest("GET /nodes HTTP/1.0\r\nAuthorization: Bearer 00"))
                .startsWith("HTTP/1.1 403");
        assertThat(server.followStream("/nodes").take()).isEqualTo("node");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/exception", "/error"})
    void shouldCloseOnlyTheConnectionWhoseRouteFails(String path) throws IOException {
        assertThat(server.fetchPage(path)).isEmpty();
        assertThat(server.fetchPage("/health")).startsWith(OK_PREFIX);
    }

    @Test
    void shouldAcceptLargeCookiesAndNameTheLimitPastIt() throws IOException {
        String request = "GET /health HTTP/1.0\r\nCookie: ";

        assertThat(server.sendRequest(request + "a".repeat(30_000))).startsWith(OK_PREFIX);
        try (Socket socket =
                server.connectAndSend(request + "a".repeat(HttpServer.MAX_REQUEST_BYTES + 1 - request.length()))) {
            assertThat(socket.getInputStream())
                    .asString(UTF_8)
                    .startsWith("HTTP/1.1 431")
                    .contains("32768 bytes");
        }
    }

    @Test
    void shouldRefuseAStreamPastTheLimitAndStillServeOtherPages() throws IOException {
        for (int index = 0; index < EventStreams.MAX_COUNT; index++) {
            openUnreadStream();
        }

        assertThat(server.fetchPage("/events")).startsWith("HTTP/1.1 503").contains("limit of 100 event streams");
        assertThat(server.fetchPage("/health")).startsWith(OK_PREFIX);
    }

    @Test
    void shouldDisconnectAStreamThatIsNotReadAndKeepTheOthers() throws IOException, InterruptedException {
        Socket unread = openUnreadStream();
        BlockingQueue<String> events = server.followStream("/events");
        assertThat(events.take()).isEqualTo("first");
        int totalBytes = 8 * EventStream.MAX_PENDING_BYTES;

        for (int sentBytes = 0; sentBytes < totalBytes; sentBytes += LARGE_EVENT.getBytes(UTF_8).length) {
            server.getServer().getExecutor().execute(() -> streams.broadcastEvent(LARGE_EVENT));
            assertThat(events.take()).isEqualTo(LARGE_EVENT);
        }

        assertThat(unread.getInputStream().readAllBytes().length).isLessThan(totalBytes);
    }

    @Test
    void shouldNotDisconnectAStreamForTheSizeOfItsBacklog() throws InterruptedException {
        BlockingQueue<String> events = server.followStream("/backlog");

        for (int index = 0; index < BACKLOG_COUNT; index++) {
            assertThat(events.take()).isEqualTo(LARGE_EVENT);
        }
        assertThat(events.take()).isEqualTo("live");
    }

    @Test
    void shouldReportEachFailureOfAStreamAndReconnect() throws InterruptedException {
        BlockingQueue<String> events = server.followStream("/other");

        assertThat(List.of(events.take(), events.take())).containsOnly("failure: GET /other returned 404 Not Found");
    }

    private Socket openUnreadStream() throws IOException {
        Socket socket = server.connectAndSend("GET /events HTTP/1.0\r\n\r\n");
        sockets.add(socket);
        assertThat(socket.getInputStream().readNBytes(OK_PREFIX.length()))
                .asString(UTF_8)
                .isEqualTo(OK_PREFIX);
        return socket;
    }
}
