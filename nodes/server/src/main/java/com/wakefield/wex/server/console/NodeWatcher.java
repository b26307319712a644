package com.wakefield.wex.server.console;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.server.http.EventStream;
import com.wakefield.wex.server.http.EventStreamClient;
import com.wakefield.wex.server.http.EventStreams;
import com.wakefield.wex.server.http.Json;
import com.wakefield.wex.server.http.NodeAccess;
import com.wakefield.wex.server.http.NodeStreams;
import com.wakefield.wex.server.http.PortProbe;
import com.wakefield.wex.server.monitor.NodeMonitor;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows every node's sample stream and copies the events to all pages, unparsed: the browser does the arithmetic. */
final class NodeWatcher implements AutoCloseable {
    private final EventLoop httpExecutor;
    private final EventStreams pages;
    private final NodeStreams<NodeListener> streams;
    private String topologyEvent = "";

    NodeWatcher(EventLoop httpExecutor, NodeAccess access, EventStreams pages) {
        this.httpExecutor = httpExecutor;
        this.pages = pages;
        this.streams = new NodeStreams<>(httpExecutor, access, NodeMonitor.SAMPLES_PATH, NodeListener::new);
    }

    void applyConfig(ClusterConfig config) {
        streams.followNodes(config.nodes());
        topologyEvent = Topology.formatEvent(config);
        pages.broadcastEvent(topologyEvent);
    }

    /** Sends the topology and each node's last event. */
    void sendState(EventStream page) {
        page.sendEvent(topologyEvent);
        for (NodeListener listener : streams.getListeners()) {
            if (listener.lastEvent != null) {
                page.sendEvent(listener.lastEvent);
            }
        }
    }

    @Override
    public void close() {
        streams.close();
    }

    private final class NodeListener implements EventStreamClient.Listener {
        private final NodeConfig node;
        private long sampleCount;
        private @Nullable String lastEvent;

        NodeListener(NodeConfig node) {
            this.node = node;
        }

        @Override
        public void onEvent(String json) {
            sampleCount++;
            broadcastChange(json);
        }

        /** A node that changes to a new day closes its HTTP port for a while, but not its admin port. */
        @Override
        public void onFailure(String cause, long silenceMs) {
            long sampleCountAtFailure = sampleCount;
            Consumer<Boolean> reporter = isRunning -> {
                if (sampleCount == sampleCountAtFailure) {
                    broadcastChange(Json.formatValue(
                            Map.of("type", "down", "name", node.name(), "cause", cause, "running", isRunning)));
                }
            };
            if (silenceMs > 0) {
                reporter.accept(false);
            } else {
                PortProbe.probePort(httpExecutor, node.getEndpoint(Service.ADMIN), reporter);
            }
        }

        private void broadcastChange(String json) {
            if (!json.equals(lastEvent)) {
                lastEvent = json;
                pages.broadcastEvent(json);
            }
        }
    }
}
