package com.wakefield.wex.server;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.server.console.Console;
import com.wakefield.wex.server.events.EventExchange;
import com.wakefield.wex.server.events.EventStore;
import com.wakefield.wex.server.events.NodeEventRecorder;
import com.wakefield.wex.server.http.HttpServer;
import com.wakefield.wex.server.http.NodeAccess;
import com.wakefield.wex.server.monitor.NodeMonitor;
import com.wakefield.wex.server.monitor.TargetsPage;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** All that a node serves on its HTTP port during one trading day: health, metrics, events and the console. */
final class HttpServices implements AutoCloseable {
    private final HttpServer server = new HttpServer();
    private final EventStore eventStore;
    private final NodeMonitor monitor;

    /** Sets the event recorder of {@code loop}. {@code configSupplier} returns the current version on any thread. */
    HttpServices(
            EventLoop loop,
            Supplier<ClusterConfig> configSupplier,
            NodeConfig node,
            Path dataDirectory,
            Set<String> knownNodeNames,
            Consumer<MetricSink> adminMetrics)
            throws IOException {
        ClusterConfig config = configSupplier.get();
        NodeAccess access = new NodeAccess(config);
        eventStore = new EventStore(dataDirectory, config.tradingDay());
        NodeEventRecorder recorder =
                new NodeEventRecorder(server.getExecutor(), eventStore, loop.getClock(), node.name());
        loop.setEventRecorder(recorder);
        monitor = new NodeMonitor(
                server,
                access,
                loop,
                configSupplier,
                node,
                dataDirectory,
                adminMetrics.andThen(recorder::collectMetrics));
        server.addRoute(
                TargetsPage.PATH,
                exchange -> TargetsPage.sendPage(exchange, configSupplier.get().nodes()));
        EventExchange eventExchange = new EventExchange(server, access, eventStore, node.name(), knownNodeNames);
        Console.addRoutes(server, access, configSupplier, node, eventStore, eventExchange);
        server.listen(node.getEndpoint(Service.HTTP), config.tls().createServerContext(Service.HTTP));
    }

    NodeMonitor getMonitor() {
        return monitor;
    }

    /** The JVM skips a collection if another thread is loading a class, as the HTTP thread does for a request. */
    void collectGarbage() {
        server.getExecutor().submit(System::gc).syncUninterruptibly();
    }

    /** Call this on the loop's thread. It first sends the last sample, and with it all events recorded so far. */
    @Override
    public void close() {
        monitor.sendFinalSample();
        server.close();
        eventStore.close();
    }
}
