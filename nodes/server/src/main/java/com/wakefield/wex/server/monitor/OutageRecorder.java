package com.wakefield.wex.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Records in the day's events when a gateway cannot trade in a partition. The replicas cannot do that: they may all be
 * down.
 */
final class OutageRecorder {
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(250);

    /** A second: longer than a failover, and than the gap between the nodes at a planned stop or the day's end. */
    private static final int OUTAGE_CHECK_COUNT = 4;

    /** A partition that the gateway has yet to reach is starting. */
    private static final int NEVER_REACHED = -1;

    private final EventLoop loop;
    private final IntPredicate lacksPartition;

    /** By partition, the checks in a row that have failed, up to {@link #OUTAGE_CHECK_COUNT}. */
    private final int[] failedCheckCounts;

    OutageRecorder(EventLoop loop, int partitionCount, IntPredicate lacksPartition) {
        this.loop = loop;
        this.lacksPartition = lacksPartition;
        this.failedCheckCounts = new int[partitionCount];
        Arrays.fill(failedCheckCounts, NEVER_REACHED);
    }

    void start() {
        loop.createTimer(this::checkPartitions).scheduleRepeating(CHECK_INTERVAL_NS);
    }

    private void checkPartitions() {
        for (int partition = 0; partition < failedCheckCounts.length; partition++) {
            int count = failedCheckCounts[partition];
            if (!lacksPartition.test(partition)) {
                failedCheckCounts[partition] = 0;
                if (count == OUTAGE_CHECK_COUNT) {
                    recordEvent(Kind.OUTAGE_END, "trades again in partition ", partition);
                }
            } else if (count != NEVER_REACHED && count < OUTAGE_CHECK_COUNT) {
                failedCheckCounts[partition]++;
                if (failedCheckCounts[partition] == OUTAGE_CHECK_COUNT) {
                    recordEvent(Kind.OUTAGE, "has stopped trading for lack of a primary in partition ", partition);
                }
            }
        }
    }

    /** The first use of the operator + on strings would pause the order path for milliseconds. */
    private void recordEvent(Kind kind, String text, int partition) {
        loop.getEventRecorder().recordEvent(kind, text.concat(Integer.toString(partition)));
    }
}
