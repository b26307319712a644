package com.wakefield.wex.server.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.server.http.EventStreamClient;
import com.wakefield.wex.server.http.EventStreams;
import com.wakefield.wex.server.http.HttpExchange;
import com.wakefield.wex.server.http.HttpServer;
import com.wakefield.wex.server.http.NodeAccess;
import com.wakefield.wex.server.http.NodeStreams;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Copies events between nodes. Every node streams the events that it knows. A <i>collecting</i> node reads the streams
 * of all others, so their events outlive them, and it records the failures that they cannot record themselves. Use it
 * on the HTTP thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks have no result.
public final class EventExchange {
    private static final String PATH = "/event-log";
    private static final String HEARTBEAT = "{\"type\":\"heartbeat\"}";
    private static final long HEARTBEAT_INTERVAL_SECONDS = 1;

    private final EventStore store;
    private final String ownName;
    private final Set<String> knownNodeNames;
    private final EventStreams servedStreams = new EventStreams();
    private final NodeStreams<NodeObserver> collectedStreams;

    /** Adds the route to {@code server}. {@code knownNodeNames} starts empty, and is kept from one day to the next. */
    public EventExchange(
            HttpServer server, NodeAccess access, EventStore store, String ownName, Set<String> knownNodeNames) {
        this.knownNodeNames = knownNodeNames;
        this.store = store;
        this.ownName = ownName;
        this.collectedStreams = new NodeStreams<>(server.getExecutor(), access, PATH, NodeObserver::new);
        server.addRoute(PATH, access.restrictRoute(this::openStream));
        server.getExecutor()
                .scheduleWithFixedDelay(
                        () -> servedStreams.broadcastEvent(HEARTBEAT), 0, HEARTBEAT_INTERVAL_SECONDS, SECONDS);
    }

    /** Collects from the other nodes of {@code config}, until the next call or {@link #stopCollecting}. */
    public void collectFrom(ClusterConfig config) {
        collectedStreams.followNodes(config.nodes().stream()
                .filter(node -> !node.name().equals(ownName))
                .toList());
    }

    /** Records the nodes that {@code config} adds. Each has one such event, whichever nodes record it. */
    public void recordAdditions(ClusterConfig config) {
        List<String> names = config.nodes().stream().map(NodeConfig::name).toList();
        for (String name : names) {
            if (!knownNodeNames.isEmpty() && !knownNodeNames.contains(name)) {
                store.addEvent(ClusterEvent.create(
                        name + "/addition", System.currentTimeMillis(), Kind.ADDITION, name, name + " has been added"));
            }
        }
        knownNodeNames.clear();
        knownNodeNames.addAll(names);
    }

    public void stopCollecting() {
        collectedStreams.close();
    }

    private void openStream(HttpExchange exchange) {
        servedStreams.openStream(exchange).ifPresent(stream -> {
            store.addReader(stream);
            stream.sendEvent(HEARTBEAT);
        });
    }

    /** Reads one node's stream. Its first heartbeat follows all past events, so the node's state is known by then. */
    private final class NodeObserver implements EventStreamClient.Listener {
        private final String nodeName;
        private boolean connected;

        NodeObserver(NodeConfig node) {
            nodeName = node.name();
        }

        @Override
        public void onEvent(String json) {
            if (!json.equals(HEARTBEAT)) {
                ClusterEvent.parseJson(json).ifPresent(store::addEvent);
            } else if (!connected) {
                connected = true;
                store.findLastLiveness(nodeName)
                        .filter(last -> last.hasKind(Kind.DOWN))
                        .ifPresent(
                                last -> recordAfter(last, Kind.REACHABLE, System.currentTimeMillis(), "answers again"));
            }
        }

        /** A failure that this node did not witness has no known time, so it is not recorded. */
        @Override
        public void onFailure(String cause, long silenceMs) {
            if (connected) {
                connected = false;
                long timeMs = System.currentTimeMillis() - silenceMs;
                store.findLastLiveness(nodeName)
                        .filter(last -> !last.hasKind(Kind.STOP) && !last.hasKind(Kind.DOWN))
                        .ifPresent(last -> recordAfter(
                                last, Kind.DOWN, timeMs, "is down (seen from " + ownName + ": " + cause + ")"));
            }
        }

        /** The ID names the previous event, so all nodes that observe the same change record the same event. */
        private void recordAfter(ClusterEvent previous, Kind kind, long timeMs, String text) {
            String id =
                    nodeName + "/after/" + UUID.nameUUIDFromBytes(previous.id().getBytes(UTF_8));
            store.addEvent(ClusterEvent.create(
                    id, Math.max(timeMs, previous.timeMs() + 1), kind, nodeName, nodeName + " " + text));
        }
    }
}
