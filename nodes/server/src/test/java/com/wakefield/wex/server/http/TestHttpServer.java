package com.wakefield.wex.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A server on a free loopback port, and the requests that tests send to it. */
public final class TestHttpServer implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private final HttpServer server = new HttpServer();
    private final NodeAccess access = new NodeAccess("secret", Optional.empty());
    private Endpoint endpoint;

    public HttpServer getServer() {
        return server;
    }

    public NodeAccess getAccess() {
        return access;
    }

    public void startListening() throws IOException {
        endpoint = new Endpoint(HOST, server.listen(new Endpoint(HOST, 0), Optional.empty()));
    }

    /** Returns the whole response, with its status line and headers. */
    public String fetchPage(String path) throws IOException {
        return sendRequest("GET " + path + " HTTP/1.0");
    }

    /** Returns the events of the stream at {@code path}, and each failure as "failure: CAUSE". */
    public BlockingQueue<String> followStream(String path) {
        BlockingQueue<String> events = new LinkedBlockingQueue<>();
        new EventStreamClient(server.getExecutor(), endpoint, path, access, new EventStreamClient.Listener() {
            @Override
            public void onEvent(String json) {
                events.add(json);
            }

            @Override
            public void onFailure(String cause, long silenceMs) {
                events.add("failure: " + cause);
            }
        });
        return events;
    }

    @Override
    public void close() {
        server.close();
    }

    String sendRequest(String requestLine) throws IOException {
        try (Socket socket = connectAndSend(requestLine + "\r\n\r\n")) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    Socket connectAndSend(String text) throws IOException {
        Socket socket = new Socket(endpoint.host(), endpoint.port());
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
