package com.wakefield.wex.server.events;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.metrics.EventRecorder;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.HexFormat;
import java.util.concurrent.Executor;

/** Stamps a node's own events on its event loop, and stores them on the HTTP thread. */
public final class NodeEventRecorder implements EventRecorder {
    private final Executor httpExecutor;
    private final EventStore store;
    private final Clock clock;
    private final String nodeName;
    // The HTTP thread owns these.
    private int eventCount;
    private long failoverCount;
    private boolean draining;

    /** Records the node's start. Call this before the HTTP thread uses {@code store}. */
    public NodeEventRecorder(Executor httpExecutor, EventStore store, Clock clock, String nodeName) {
        this.httpExecutor = httpExecutor;
        this.store = store;
        this.clock = clock;
        this.nodeName = nodeName;
        this.failoverCount = store.countEvents(nodeName, Kind.FAILOVER);
        recordEvent(
                Kind.START,
                store.findLastLiveness(nodeName)
                        .map(last -> last.hasKind(Kind.STOP) ? "a planned stop" : "a failure")
                        .map(cause -> "has started again after " + cause)
                        .orElse("has started"));
    }

    @Override
    public void recordEvent(Kind kind, String text) {
        long timeMs = NANOSECONDS.toMillis(clock.getWallClockNs());
        httpExecutor.execute(() -> storeOwnEvent(kind, timeMs, text));
    }

    @Override
    public void recordSharedEvent(Kind kind, String key, long wallClockNs, String text) {
        httpExecutor.execute(() -> store.addEvent(ClusterEvent.create(
                EnumNames.format(kind) + "/" + key, NANOSECONDS.toMillis(wallClockNs), kind, "", text)));
    }

    /** Call this on the HTTP thread. */
    public void collectMetrics(MetricSink sink) {
        sink.addGauge("draining", "1 from a drain of the node until its restart.", draining ? 1 : 0);
        sink.addCounter(
                "failovers", "The times on this trading day that the node replaced a lost primary.", failoverCount);
    }

    private void storeOwnEvent(Kind kind, long timeMs, String text) {
        // The ID orders the events of one millisecond.
        String id = nodeName + "/" + timeMs + "/" + HexFormat.of().toHexDigits(++eventCount);
        failoverCount += kind == Kind.FAILOVER ? 1 : 0;
        draining |= kind == Kind.DRAIN;
        store.addEvent(ClusterEvent.create(id, timeMs, kind, nodeName, nodeName + " " + text));
    }
}
