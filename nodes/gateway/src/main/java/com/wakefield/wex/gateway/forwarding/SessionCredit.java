package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.IntConsumer;

/**
 * The rate at which a gateway can handle one login's requests, once they come faster than that. They would age in the
 * socket until all were refused, and reading them would take the whole CPU. Only the sender can drop its excess for
 * free.
 */
public final class SessionCredit {
    /** The rate of an {@code OrderCredit} that ends the limit. */
    public static final int UNLIMITED = 0;

    private static final long INTERVAL_NS = MILLISECONDS.toNanos(4);

    /** If every request of an interval has waited this long, they are refused anyway. */
    private static final long START_WAIT_NS = MILLISECONDS.toNanos(4);

    /** The backlog of a pause waits that long too, but has begun to shrink after this many intervals. */
    private static final int START_INTERVAL_COUNT = 4;

    private static final long TARGET_WAIT_NS = MILLISECONDS.toNanos(1);

    /** A session that sends less is not the cause. */
    private static final int MIN_RATE = 1_000;

    private static final int MAX_RATE = 100_000_000;

    /** An accepted order costs up to about this many times what a refused one does. */
    private static final int START_DIVISOR = 3;

    private static final double DECREASE_FACTOR = 0.9;
    private static final double START_INCREASE_FACTOR = 1.15;
    private static final double INCREASE_FACTOR = 1.03;

    /** Makes the rates of several sessions converge. */
    private static final int INCREASE = 100;

    /** Further above the credit, the requests were sent before it, or are cancels. */
    private static final double MAX_COMPLIANT_FACTOR = 1.25;

    private final IntConsumer announcer;
    private long intervalStartNs;
    private long minWaitNs;

    /** Like {@link #minWaitNs}, but a missed deadline counts as a long wait. One that is met may just be short. */
    private long minDelayNs;

    private long previousMinDelayNs;

    /** The least {@link #minDelayNs} of the current run of late intervals. */
    private long baseDelayNs;

    private int lateIntervalCount;
    private int requestCount;
    private double rate = UNLIMITED;
    private boolean hasDecreased;

    /** {@code announcer} gets the requests per second after each interval with a limit, and {@link #UNLIMITED} once. */
    public SessionCredit(IntConsumer announcer) {
        this.announcer = announcer;
    }

    /**
     * A request has waited {@code waitNs} in the socket, and is {@code latenessNs} past its deadline if that is
     * positive. {@code nowNs} is on the running clock.
     */
    public void onRequest(long waitNs, long latenessNs, long nowNs) {
        long delayNs = Math.max(waitNs, latenessNs > 0 ? START_WAIT_NS + latenessNs : 0);
        // The request that ends an interval counts in it too, since it shows whether the queue has drained meanwhile.
        minWaitNs = Math.min(minWaitNs, waitNs);
        minDelayNs = Math.min(minDelayNs, delayNs);
        if (nowNs - intervalStartNs >= INTERVAL_NS) {
            lateIntervalCount = minDelayNs > START_WAIT_NS ? lateIntervalCount + 1 : 0;
            baseDelayNs = lateIntervalCount <= 1 ? minDelayNs : Math.min(baseDelayNs, minDelayNs);
            if (rate != UNLIMITED || hasStandingQueue()) {
                updateRate((double) requestCount * SECONDS.toNanos(1) / (nowNs - intervalStartNs), delayNs);
            }
            intervalStartNs = nowNs;
            previousMinDelayNs = minDelayNs;
            minWaitNs = waitNs;
            minDelayNs = delayNs;
            requestCount = 0;
        }
        requestCount++;
    }

    /** Late requests at an empty socket have queued behind a full TCP window only if their delay grows. */
    private boolean hasStandingQueue() {
        return lateIntervalCount >= START_INTERVAL_COUNT
                && minDelayNs >= previousMinDelayNs
                && (minWaitNs > START_WAIT_NS || minDelayNs - baseDelayNs > START_WAIT_NS);
    }

    private void updateRate(double readRate, long lastDelayNs) {
        if (rate == UNLIMITED) {
            if (readRate < START_DIVISOR * MIN_RATE) {
                return;
            }
            rate = readRate / START_DIVISOR;
            hasDecreased = false;
        } else if (minDelayNs <= TARGET_WAIT_NS) {
            if (readRate >= rate / 2) {
                rate = Math.min(MAX_RATE, rate * (hasDecreased ? INCREASE_FACTOR : START_INCREASE_FACTOR) + INCREASE);
            } else if (lastDelayNs <= TARGET_WAIT_NS) {
                // With a queue, it would be the gateway that is slow, and not the sender.
                rate = UNLIMITED;
            }
        } else if (readRate < rate * MAX_COMPLIANT_FACTOR && minDelayNs >= previousMinDelayNs) {
            rate = Math.max(MIN_RATE, Math.min(rate, readRate) * DECREASE_FACTOR);
            hasDecreased = true;
        }
        announcer.accept((int) rate);
    }
}
