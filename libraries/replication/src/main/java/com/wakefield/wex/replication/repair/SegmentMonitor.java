package com.wakefield.wex.replication.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.replication.log.CachedLog;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;

/** Checks periodically that every segment of one log has a file, and that the archive can be read if it has any. */
final class SegmentMonitor {
    private static final long CHECK_INTERVAL_NS = SECONDS.toNanos(5);

    private final CachedLog log;
    private final Worker worker;
    private final Runnable onMissingSegment;
    private long nextCheckNs;
    private int checkCount;
    private boolean checking;
    private boolean readable = true;

    SegmentMonitor(CachedLog log, Worker worker, Runnable onMissingSegment) {
        this.log = log;
        this.worker = worker;
        this.onMissingSegment = onMissingSegment;
    }

    /** Returns false if the last check has failed, or is still blocked when the next is due. */
    boolean isReadable() {
        return readable;
    }

    /** Starts a check of the segments that start before {@code endPosition}, if one is due. */
    void poll(long nowNs, long endPosition) {
        if (nowNs < nextCheckNs) {
            return;
        }
        nextCheckNs = nowNs + CHECK_INTERVAL_NS;
        if (checking) {
            readable = false;
            return;
        }
        checking = true;
        int sampleNumber = checkCount++;
        log.getFailures()
                .submit(
                        Job.READ,
                        worker,
                        () -> log.hasMissingSegment(endPosition, sampleNumber),
                        this::onChecked,
                        () -> finishCheck(false));
    }

    private void onChecked(boolean hasMissingSegment) {
        finishCheck(true);
        if (hasMissingSegment) {
            onMissingSegment.run();
        }
    }

    private void finishCheck(boolean hasSucceeded) {
        checking = false;
        readable = hasSucceeded;
    }
}
