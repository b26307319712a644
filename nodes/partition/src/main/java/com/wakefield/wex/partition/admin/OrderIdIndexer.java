package com.wakefield.wex.partition.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.partition.reports.ReportBlock;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.replication.SurgeDetector;
import com.wakefield.wex.replication.log.CachedLog;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.util.function.LongSupplier;

/**
 * Builds an {@link OrderIdIndex} of the output log on a thread of its own, except in a surge. It allocates nothing per
 * block, since a garbage collection would pause the replica.
 */
public final class OrderIdIndexer {
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** A step takes about 10 ms, so a surge stops the work that soon. */
    private static final int BATCHES_PER_STEP = 16;

    private final EventLoop loop;
    private final CachedLog log;
    private final LongSupplier journalEndPosition;
    private final SurgeDetector surgeDetector = new SurgeDetector();
    private final Worker worker;
    private final Timer timer;
    private OrderIdIndex index;

    // The event loop reads position between steps. Otherwise only the worker uses these.
    private final RecordBuffer records = new RecordBuffer(RecordBuffer.BATCH_LENGTH + ReportBlock.MAX_REPORT_LENGTH);
    private final ReportBlock.Decoder decoder = new ReportBlock.Decoder(ReportBlock.createCodec());
    private final ReportListener keyCollector = this::addKeys;
    private final OrderIdFilter filter;
    private long position;

    public OrderIdIndexer(EventLoop loop, CachedLog log, LongSupplier journalEndPosition, OrderIdIndex emptyIndex) {
        this.loop = loop;
        this.log = log;
        this.journalEndPosition = journalEndPosition;
        this.index = emptyIndex;
        this.filter = emptyIndex.createFilter();
        this.worker = loop.createWorker("order-indexer");
        this.timer = loop.createTimer(this::startStepIfDue);
        timer.schedule(POLL_INTERVAL_NS);
    }

    /** Any thread may use the result. */
    public OrderIdIndex getIndex() {
        return index;
    }

    private void startStepIfDue() {
        OrderIdIndex startIndex = index;
        long limitPosition = log.getWrittenPosition();
        surgeDetector.recordPosition(loop.getNowNs(), journalEndPosition.getAsLong() + log.getEndPosition());
        if (surgeDetector.isSurging(loop.getNowNs()) || limitPosition < index.getEndPosition() + index.rangeLength()) {
            timer.schedule(POLL_INTERVAL_NS);
            return;
        }
        log.getFailures()
                .submit(
                        BackgroundFailures.Job.READ,
                        worker,
                        () -> runStep(startIndex, limitPosition),
                        this::finishStep,
                        () -> timer.schedule(BackgroundFailures.RETRY_DELAY_NS));
    }

    private void finishStep(StepResult result) {
        index = result.index();
        if (result.isRecordMissing()) {
            log.reportDamage(position);
        }
        timer.schedule(result.isRecordMissing() ? BackgroundFailures.RETRY_DELAY_NS : 0);
    }

    /** A missing record waits for its repair. After an exception, a step may add the same keys again. */
    private StepResult runStep(OrderIdIndex startIndex, long limitPosition) {
        long endPosition = startIndex.getEndPosition() + startIndex.rangeLength();
        try (SegmentFiles files = log.openFiles()) {
            for (int count = 0; count < BATCHES_PER_STEP && position < endPosition; count++) {
                int length =
                        records.load(files, position, Math.min(limitPosition, position + RecordBuffer.BATCH_LENGTH));
                if (length == 0) {
                    return new StepResult(startIndex, true);
                }
                decodeRecords(length, endPosition);
            }
        }
        return new StepResult(position < endPosition ? startIndex : startIndex.appendFilter(filter), false);
    }

    private void decodeRecords(int length, long endPosition) {
        int offset = 0;
        while (offset < length && position < endPosition) {
            LogRecord record = records.getRecord(offset);
            decoder.decodeBlock(record.getBuffer(), record.getPayloadOffset(), record.getPayloadLength(), keyCollector);
            offset += record.getLength();
            position = record.getEndPosition();
        }
    }

    /** Acceptances are in the order of their IDs, so a search finds them without the index. */
    private void addKeys(ReportDecoder report) {
        if (report.reportType() != ReportType.ACCEPTED) {
            filter.addKey(report.session(), report.orderId());
            if (report.firstOrderId() != report.orderId()) {
                filter.addKey(report.session(), report.firstOrderId());
            }
        }
    }

    private record StepResult(OrderIdIndex index, boolean isRecordMissing) {}
}
