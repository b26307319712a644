package com.wakefield.wex.fix.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.function.Consumer;

/** Loads the blocks of all sessions from a node's output log, and notices when that hangs or keeps failing. */
public final class BlockLoader {
    public static final int RECORD_LENGTH = LogRecord.HEADER_LENGTH + MessageStore.BLOCK_LENGTH;

    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(250);
    private static final int MIN_STALLED_CHECK_COUNT = 4;
    private static final long NO_POSITION = -1;

    private final OutputLog log;
    private final Timer checkTimer;
    private final RecordBuffer retryBuffer = new RecordBuffer(RECORD_LENGTH);
    private long failedPosition = NO_POSITION;
    private int pendingLoadCount;
    private int stalledCheckCount;

    public BlockLoader(EventLoop loop, OutputLog log) {
        this.log = log;
        this.checkTimer = loop.createTimer(this::checkProgress);
    }

    /** Stays true after a handover until the block can be read, so that nodes with one fault do not take turns. */
    public boolean isStalled() {
        return stalledCheckCount >= MIN_STALLED_CHECK_COUNT;
    }

    OutputLog getLog() {
        return log;
    }

    /** {@code onComplete} gets whether {@code destination} has the block. If not, its repair has been requested. */
    void loadBlock(long position, RecordBuffer destination, Consumer<Boolean> onComplete) {
        pendingLoadCount++;
        if (!checkTimer.isScheduled()) {
            checkTimer.schedule(CHECK_INTERVAL_NS);
        }
        log.readFiles(files -> destination.load(files, position, position + RECORD_LENGTH), 0, length -> {
            pendingLoadCount--;
            if (length == 0) {
                failedPosition = position;
                log.reportDamage(position);
            } else if (failedPosition == position || failedPosition == NO_POSITION) {
                failedPosition = NO_POSITION;
                stalledCheckCount = 0;
            }
            onComplete.accept(length > 0);
        });
    }

    private void checkProgress() {
        if (pendingLoadCount == 0 && failedPosition != NO_POSITION) {
            loadBlock(failedPosition, retryBuffer, loaded -> {});
        }
        if (pendingLoadCount > 0) {
            stalledCheckCount++;
            checkTimer.schedule(CHECK_INTERVAL_NS);
        }
    }
}
