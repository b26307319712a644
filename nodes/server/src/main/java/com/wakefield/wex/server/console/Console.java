package com.wakefield.wex.server.console;

import static io.netty.handler.codec.http.HttpResponseStatus.FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.TlsSettings;
import com.wakefield.wex.server.events.EventExchange;
import com.wakefield.wex.server.events.EventStore;
import com.wakefield.wex.server.http.EventStream;
import com.wakefield.wex.server.http.EventStreams;
import com.wakefield.wex.server.http.HttpExchange;
import com.wakefield.wex.server.http.HttpServer;
import com.wakefield.wex.server.http.Json;
import com.wakefield.wex.server.http.NodeAccess;
import com.wakefield.wex.server.http.PortProbe;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the web console: its files, and one event stream per open page. A server follows the other nodes while a page
 * is open. A few servers follow their events all day, so that a page shows what happened before it was opened.
 *
 * <p>Nodes on the order path redirect to another node, because the garbage of following a large cluster would pause
 * them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks have no result.
public final class Console {
    private static final long REFRESH_INTERVAL_SECONDS = 2;
    private static final int COLLECTOR_COUNT = 3;

    /** Each can cost a redirect the timeout of a {@link PortProbe}. */
    private static final int MAX_PROBED_SERVER_COUNT = 12;

    private static final Pattern FILE_PATH = Pattern.compile("/[a-z-]+\\.(html|css|js|svg)");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    private record Watchers(NodeWatcher nodes, BookWatcher books) {}

    private final EventLoop httpExecutor;
    private final NodeAccess access;
    private final Supplier<ClusterConfig> configSupplier;
    private final NodeConfig node;
    private final EventStore eventStore;
    private final EventExchange eventExchange;
    private final EventStreams pages = new EventStreams();
    private @Nullable Watchers watchers;
    private @Nullable ClusterConfig appliedConfig;

    private Console(
            EventLoop httpExecutor,
            NodeAccess access,
            Supplier<ClusterConfig> configSupplier,
            NodeConfig node,
            EventStore eventStore,
            EventExchange eventExchange) {
        this.httpExecutor = httpExecutor;
        this.access = access;
        this.configSupplier = configSupplier;
        this.node = node;
        this.eventStore = eventStore;
        this.eventExchange = eventExchange;
        httpExecutor
                .terminationFuture()
                .addListener(future ->
                        Optional.ofNullable(watchers).map(Watchers::books).ifPresent(BookWatcher::close));
    }

    /** Adds the routes of {@code node}. {@code configSupplier} returns the current configuration on any thread. */
    public static void addRoutes(
            HttpServer server,
            NodeAccess access,
            Supplier<ClusterConfig> configSupplier,
            NodeConfig node,
            EventStore eventStore,
            EventExchange eventExchange) {
        if (selectServers(configSupplier.get().nodes()).stream().anyMatch(other -> other.kind() == node.kind())) {
            Console console =
                    new Console(server.getExecutor(), access, configSupplier, node, eventStore, eventExchange);
            server.addRoute("/", exchange -> console.sendFile(exchange, "/index.html"));
            server.addRoute("/events", console::openPage);
            server.setDefaultRoute(exchange -> console.sendFile(exchange, exchange.getPath()));
            server.getExecutor()
                    .scheduleWithFixedDelay(console::refreshConnections, 0, REFRESH_INTERVAL_SECONDS, SECONDS);
        } else {
            server.addRoute(
                    "/", exchange -> redirectToConsole(server.getExecutor(), exchange, configSupplier.get(), 0));
        }
    }

    /** Returns the address of one console of the cluster. */
    public static URI getUri(List<NodeConfig> nodes, TlsSettings tls) {
        return tls.getHttpUri(selectServers(nodes).get(0), "/");
    }

    static List<NodeConfig> selectServers(List<NodeConfig> nodes) {
        List<NodeConfig> servers = nodes.stream()
                .filter(node -> node.ports().containsKey(Service.FEED))
                .toList();
        return servers.isEmpty() ? nodes : servers;
    }

    /** Returns the servers that collect the cluster's events all day. They are on different hosts where possible. */
    static List<NodeConfig> selectCollectors(List<NodeConfig> nodes) {
        return orderServersByHost(nodes).limit(COLLECTOR_COUNT).toList();
    }

    /** Returns the first server of each host, and then the others. */
    private static Stream<NodeConfig> orderServersByHost(List<NodeConfig> nodes) {
        List<NodeConfig> servers = selectServers(nodes);
        Map<String, NodeConfig> firstServersByHost = new LinkedHashMap<>();
        servers.forEach(server -> firstServersByHost.putIfAbsent(server.host(), server));
        return Stream.concat(firstServersByHost.values().stream(), servers.stream())
                .distinct();
    }

    /** Redirects to the first server from {@code serverIndex} on that accepts a connection. */
    private static void redirectToConsole(
            EventLoop executor, HttpExchange exchange, ClusterConfig config, int serverIndex) {
        List<NodeConfig> servers = orderServersByHost(config.nodes())
                .limit(MAX_PROBED_SERVER_COUNT)
                .toList();
        if (serverIndex == servers.size()) {
            exchange.sendText(
                    SERVICE_UNAVAILABLE,
                    "publishers and relays serve the console, and none of these answers: "
                            + servers.stream().map(NodeConfig::name).toList() + "\n");
            return;
        }
        PortProbe.probePort(executor, servers.get(serverIndex).getEndpoint(Service.HTTP), isListening -> {
            if (isListening) {
                URI uri = config.tls().getHttpUri(servers.get(serverIndex), "/");
                exchange.setHeader("Location", uri);
                exchange.sendText(FOUND, "every publisher and relay serves the console, for example " + uri + "\n");
            } else {
                redirectToConsole(executor, exchange, config, serverIndex + 1);
            }
        });
    }

    private void sendFile(HttpExchange exchange, String path) {
        exchange.allowForeignImages();
        Matcher matcher = FILE_PATH.matcher(path);
        try (InputStream file = matcher.matches() ? Console.class.getResourceAsStream("/console" + path) : null) {
            if (file == null) {
                exchange.sendNotFound();
            } else {
                exchange.sendBody(OK, requireNonNull(CONTENT_TYPES.get(matcher.group(1))), file.readAllBytes());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void openPage(HttpExchange exchange) {
        pages.openStream(exchange).ifPresent(page -> addPage(page, exchange.findParameter("symbol")));
    }

    private void addPage(EventStream page, Optional<String> symbol) {
        page.sendEvent(Json.formatValue(Map.of(
                "type",
                "hello",
                "version",
                Topology.VERSION,
                "server",
                node.name(),
                "time_ms",
                System.currentTimeMillis())));
        Watchers current = watchers == null ? startWatchers() : watchers;
        // The events come first, because they tell whether a node that does not answer has failed.
        eventStore.addReader(page);
        current.nodes().sendState(page);
        current.books().addPage(page, symbol);
    }

    private Watchers startWatchers() {
        Watchers started = new Watchers(
                new NodeWatcher(httpExecutor, access, pages),
                new BookWatcher(httpExecutor, configSupplier.get(), node));
        watchers = started;
        applyConfig(configSupplier.get());
        return started;
    }

    private void refreshConnections() {
        if (watchers != null && pages.isEmpty()) {
            watchers.nodes().close();
            watchers.books().close();
            watchers = null;
            appliedConfig = null;
        }
        ClusterConfig config = configSupplier.get();
        if (!config.equals(appliedConfig)) {
            applyConfig(config);
        }
    }

    private void applyConfig(ClusterConfig config) {
        appliedConfig = config;
        eventExchange.recordAdditions(config);
        if (watchers != null) {
            watchers.nodes().applyConfig(config);
            watchers.books().applyConfig(config);
        }
        if (watchers != null || selectCollectors(config.nodes()).contains(node)) {
            eventExchange.collectFrom(config);
        } else {
            eventExchange.stopCollecting();
        }
    }
}
