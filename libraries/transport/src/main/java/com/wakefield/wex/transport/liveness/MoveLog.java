package com.wakefield.wex.transport.liveness;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts each {@link Move} of a node into its log, its metrics and the day's events. */
public final class MoveLog {
    private static final Logger LOG = LoggerFactory.getLogger(MoveLog.class);

    private final EventLoop loop;
    private final Map<Move.Reason, Long> countsByReason = new EnumMap<>(Move.Reason.class);

    public MoveLog(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code action} continues a sentence that starts with the node's name, as in "has handed over to replica 1". */
    public void recordMove(String action, Move move) {
        String text = String.join(", because ", action, move.cause());
        countsByReason.put(move.reason(), countsByReason.getOrDefault(move.reason(), 0L) + 1);
        LOG.warn("this node {}", text);
        loop.getEventRecorder().recordEvent(Kind.MOVE, text);
    }

    public void collectMetrics(MetricSink sink) {
        for (Move.Reason reason : Move.Reason.values()) {
            sink.addCounter(
                    "moves",
                    "The times that this node has moved its role or its sessions to another by itself.",
                    countsByReason.getOrDefault(reason, 0L),
                    "reason",
                    reason.name().toLowerCase(Locale.ROOT));
        }
    }
}
