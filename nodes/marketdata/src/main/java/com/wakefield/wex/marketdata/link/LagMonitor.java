package com.wakefield.wex.marketdata.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks the books of one parent link as stale while they may be too old. A slow link, parent or relay is never silent,
 * so only the replies to {@code BookAgeProbe} bound their age.
 */
final class LagMonitor {
    /** Covers all relay tiers up to this one, and leaves the publisher and the subscriber's link another second. */
    private static final long MAX_AGE_NS = MILLISECONDS.toNanos(1_000);

    /** Each change of the marks sends every book again, so they must not alternate at the limit. */
    private static final long RECOVERY_AGE_NS = MAX_AGE_NS / 2;

    private static final Logger LOG = LoggerFactory.getLogger(LagMonitor.class);

    private final EventLoop loop;
    private final String name;
    private final Conflator conflator;
    private final BitSet linkTopics;
    private final Timer lagTimer;

    /** The topics that are stale only because of the lag. */
    private final BitSet markedTopics = new BitSet();

    private long confirmedNs;

    LagMonitor(EventLoop loop, String name, Conflator conflator, BitSet linkTopics) {
        this.loop = loop;
        this.name = name;
        this.conflator = conflator;
        this.linkTopics = linkTopics;
        this.confirmedNs = loop.getNowNs();
        this.lagTimer = loop.createTimer(this::markBooksStale);
        lagTimer.schedule(MAX_AGE_NS);
        conflator.addAgeCheck(this::checkAge);
    }

    /** Returns a bound on the age of the books that are not marked as stale. */
    long getAgeNs() {
        return isLagging() ? 0 : loop.getNowNs() - confirmedNs;
    }

    /** Returns the time until the books are too old, unless a later confirmation covers them. */
    long getRemainingNs() {
        return MAX_AGE_NS - (loop.getNowNs() - confirmedNs);
    }

    /** The books have every change that was published before {@code timeNs}, except for {@code outdatedTopics}. */
    void onConfirmation(long timeNs, BitSet outdatedTopics) {
        confirmedNs = Math.max(confirmedNs, timeNs);
        long ageNs = loop.getNowNs() - confirmedNs;
        if (isLagging()) {
            if (ageNs > RECOVERY_AGE_NS) {
                return;
            }
            LOG.info("{}: an upstream link is current", name);
            markedTopics.andNot(outdatedTopics);
            markedTopics.stream().forEach(conflator::clearStaleMark);
            markedTopics.clear();
        }
        lagTimer.schedule(getRemainingNs());
    }

    /** The parent has overwritten the topic's stale mark. */
    void onStateUpdate(int topicIndex) {
        if (isLagging()) {
            markedTopics.set(topicIndex, conflator.markStale(topicIndex));
        }
    }

    /** The books are now stale until the parent sends them again. */
    void onInterrupt() {
        markedTopics.clear();
    }

    private boolean isLagging() {
        return !lagTimer.isScheduled();
    }

    private void checkAge() {
        if (getAgeNs() >= MAX_AGE_NS) {
            lagTimer.cancel();
            markBooksStale();
        }
    }

    private void markBooksStale() {
        LOG.info("{}: an upstream link is not current", name);
        linkTopics.stream().forEach(this::onStateUpdate);
    }
}
