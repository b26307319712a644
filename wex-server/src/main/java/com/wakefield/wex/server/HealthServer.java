package com.wakefield.wex.server;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Serves {@link Health} (status 200 if the node is ready, otherwise 503) and the {@link LatencyReport} over HTTP, on
 * its own threads.
 */
final class HealthServer implements AutoCloseable {
    static {
        // An unfinished request occupies a thread. The JDK's server takes its limits only as system properties.
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        System.setProperty("jdk.httpserver.maxConnections", "64");
    }

    private final ExecutorService executor = Executors.newCachedThreadPool(task -> new Thread(task, "http"));
    private final HttpServer server;

    private interface Page {
        String createText() throws IOException;
    }

    HealthServer(Endpoint endpoint, Supplier<Health> healthSupplier, Supplier<String> latencyReportSupplier)
            throws IOException {
        try {
            server = HttpServer.create(new InetSocketAddress(endpoint.host(), endpoint.port()), 0);
        } catch (IOException e) {
            throw new IOException("cannot listen on " + endpoint + ": " + e.getMessage(), e);
        }
        server.setExecutor(executor);
        server.createContext(Health.PATH, exchange -> {
            Health health = healthSupplier.get();
            respond(
                    exchange,
                    health.ready() ? HTTP_OK : HTTP_UNAVAILABLE,
                    "application/json",
                    () -> health.formatJson() + "\n");
        });
        server.createContext(
                LatencyReport.PATH, exchange -> respond(exchange, HTTP_OK, "text/plain", latencyReportSupplier::get));
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private static void respond(HttpExchange exchange, int status, String contentType, Page page) throws IOException {
        try (exchange) {
            if (!exchange.getRequestMethod().equals("GET")) {
                exchange.getResponseHeaders().set("Allow", "GET");
                exchange.sendResponseHeaders(HTTP_BAD_METHOD, -1);
                return;
            }
            byte[] body = page.createText().getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", contentType);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
