package com.wakefield.wex.transport.timing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.agrona.collections.MutableLong;

/**
 * The two limits of an enter or replace, on one node's clock. Its waits on all nodes' {@link RunningClock}s may sum to
 * {@link #MAX_QUEUED_NS}. Its deadline is that plus {@code transit_allowance_ms} after it reached the exchange.
 */
public final class OrderLimits {
    public static final long MAX_QUEUED_NS = MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US);

    /** Behind a longer queue in the partition, the rest of an order's path usually takes it past the queue limit. */
    public static final long MAX_BACKLOG_NS = MAX_QUEUED_NS - MILLISECONDS.toNanos(1);

    /** The {@code deadlineNs} of a message that states none. */
    public static final long NO_DEADLINE = 0;

    private final EventLoop loop;
    private final RunningClock runningClock;
    private final long maxDelayNs;
    private final Map<RefusalCause, MutableLong> refusalCounts = new EnumMap<>(RefusalCause.class);

    /** Also makes the running clock of {@code loop} count long steps of work, for which orders wait. */
    public OrderLimits(EventLoop loop, int transitAllowanceMs) {
        this.loop = loop;
        this.runningClock = loop.getRunningClock();
        this.maxDelayNs = MAX_QUEUED_NS + MILLISECONDS.toNanos(transitAllowanceMs);
        runningClock.setCpuClock(() -> loop.getClock().getCpuTimeNs(Thread.currentThread()));
    }

    /** Returns the time from an order's arrival to its deadline. */
    public long getMaxDelayNs() {
        return maxDelayNs;
    }

    /** See {@link RunningClock#getNowNs}. */
    public long getRunningNs() {
        return runningClock.getNowNs();
    }

    /** Returns {@code earlierQueuedNs} plus the wait in this node since the monotonic time {@code waitStartNs}. */
    public long measureWaitNs(long earlierQueuedNs, long waitStartNs) {
        return earlierQueuedNs + runningClock.measureSinceNs(waitStartNs);
    }

    /**
     * Returns the {@code queuedUs} of a request, in nanoseconds. Any delay beyond the allowance counts as a wait, so
     * the result exceeds {@link #MAX_QUEUED_NS} exactly if one of the two limits is exceeded.
     */
    public long computeQueuedNs(long waitNs, long deadlineNs) {
        return Math.max(waitNs, MAX_QUEUED_NS - (deadlineNs - loop.getNowNs()));
    }

    /**
     * Call this for each order that this node refuses because of either limit. Past {@code deadlineNs}, {@code cause}
     * is ignored.
     */
    public void recordRefusal(RefusalCause cause, long deadlineNs) {
        getRefusalCount(loop.getNowNs() > deadlineNs ? RefusalCause.DEADLINE : cause)
                .increment();
    }

    public long countRefusals(RefusalCause cause) {
        return getRefusalCount(cause).get();
    }

    public void collectMetrics(MetricSink sink) {
        sink.addCounter(
                "missed_deadlines",
                "The orders that this node refused after 5 ms plus transit_allowance_ms.",
                getRefusalCount(RefusalCause.DEADLINE).get());
        for (RefusalCause cause : RefusalCause.values()) {
            sink.addCounter(
                    "refused_orders",
                    "The orders that this node refused because of the queue limit or the deadline.",
                    getRefusalCount(cause).get(),
                    "cause",
                    cause.name().toLowerCase(Locale.ROOT));
        }
    }

    private MutableLong getRefusalCount(RefusalCause cause) {
        return refusalCounts.computeIfAbsent(cause, key -> new MutableLong());
    }
}
