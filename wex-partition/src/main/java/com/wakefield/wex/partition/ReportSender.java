package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.ListedSymbolEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusEncoder;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.log.RecordBuffer;
import com.wakefield.wex.replication.log.SegmentFiles;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.agrona.collections.IntHashSet;

/**
 * Sends live and replayed reports on one gateway connection. It never queues without bound: while the gateway is not
 * reading, live reports are skipped, and a later status tells the gateway what to request again.
 */
final class ReportSender {

    /** Replays have the same limit as live reports. With a lower one, live traffic would starve them. */
    private static final int MAX_PENDING_BYTES = 4 << 20;

    private static final long REPAIR_DELAY_NS = MILLISECONDS.toNanos(2);

    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final Connection connection;
    private final ArrayDeque<ReplayRequest> replayRequests = new ArrayDeque<>();
    private final IntHashSet skippedSessions = new IntHashSet();
    private final SessionStatusEncoder statusEncoder = new SessionStatusEncoder();
    private final DeltaCodec codec = ReportBlock.createCodec();
    private boolean loading;
    private int sentSymbolCount;

    private record ReplayRequest(int session, long nextReportSequence) {}

    ReportSender(EventLoop loop, Replica<PartitionState> replica, Connection connection) {
        this.loop = loop;
        this.replica = replica;
        this.connection = connection;
    }

    void sendLiveReport(ReportDecoder report) {
        if (connection.getPendingBytes() < MAX_PENDING_BYTES) {
            send(report);
        } else {
            skippedSessions.add(report.session());
        }
    }

    void sendStatus(int session, boolean endsReplay) {
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        sendNewSymbols(engine);
        connection
                .append(statusEncoder)
                .session(session)
                .loginNumber(engine.getLoginNumber(session))
                .loginToken(engine.getLoginToken(session))
                .highestOrderId(engine.getHighestOrderId(session))
                .lastReportSequence(engine.getLastReportSequence(session))
                .appliedPosition(replica.getAppliedPosition())
                .endsReplay(Booleans.encode(endsReplay));
    }

    /** Sends one batch of reports from {@code nextReportSequence}, if there are any, and then the session's status. */
    void requestReplay(int session, long nextReportSequence) {
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        boolean isCurrent = nextReportSequence > engine.getLastReportSequence(session);
        // A status also precedes the batch, so that a superseded login ends before its successor's answers arrive.
        sendStatus(session, isCurrent);
        if (!isCurrent) {
            replayRequests.add(new ReplayRequest(session, engine.skipUnusedSequences(session, nextReportSequence)));
        }
    }

    void cancelReplays(int session) {
        replayRequests.removeIf(request -> request.session() == session);
    }

    int doWork() {
        // Otherwise the whole list would delay the first status, which may be that of a failover.
        if (sentSymbolCount == 0 && replica.getServingRole() != ReplicaRole.RECOVERING) {
            sendNewSymbols(replica.getDrainedStateMachine().getEngine());
        }
        int workCount = 0;
        while (!loading && !replayRequests.isEmpty() && connection.getPendingBytes() < MAX_PENDING_BYTES) {
            startReplay(replayRequests.remove());
            workCount++;
        }
        if (!skippedSessions.isEmpty() && connection.getPendingBytes() < MAX_PENDING_BYTES) {
            // Draining can skip further reports, so it must not start during the iteration.
            replica.drainPipeline();
            skippedSessions.forEachInt(session -> sendStatus(session, false));
            skippedSessions.clear();
        }
        return workCount;
    }

    private void sendNewSymbols(MatchingEngine engine) {
        List<OrderBook> books = engine.getBooks();
        while (sentSymbolCount < books.size()) {
            OrderBook book = books.get(sentSymbolCount++);
            connection.append(new ListedSymbolEncoder()).symbol(book.getSymbol());
        }
    }

    private void startReplay(ReplayRequest request) {
        OutputLog log = replica.getOutputLog();
        BlockRange range =
                replica.getDrainedStateMachine().getReports(request.session()).findBlocks(request.nextReportSequence());
        if (range.load(
                position -> log.isCached(position) ? Optional.of(log.getCachedRecord(position)) : Optional.empty())) {
            finishReplay(request, range);
            return;
        }
        loading = true;
        log.readFiles(files -> loadFromDisk(range, files), false, complete -> {
            loading = false;
            if (complete) {
                finishReplay(request, range);
            } else {
                // The gateway asks again when it gets a status without the reports.
                log.reportDamage(range.getNextPosition());
                loop.createTimer(() -> sendStatus(request.session(), true)).schedule(REPAIR_DELAY_NS);
            }
        });
    }

    private static boolean loadFromDisk(BlockRange range, SegmentFiles files) {
        RecordBuffer records = new RecordBuffer(LogRecord.HEADER_LENGTH + ReportBlock.MAX_LENGTH);
        return range.load(position -> records.load(files, position, Long.MAX_VALUE) > 0
                ? Optional.of(records.getRecord(0))
                : Optional.empty());
    }

    private void finishReplay(ReplayRequest request, BlockRange range) {
        ReportListener sender = report -> {
            if (report.reportSequence() >= request.nextReportSequence()) {
                send(report);
            }
        };
        range.getBlocks().forEach(block -> block.decode(codec, sender));
        SessionReports reports = replica.getDrainedStateMachine().getReports(request.session());
        if (range.getEndIndex() == reports.getSealedBlockCount()) {
            replica.getStateMachine().copyOpenBlock(request.session()).decode(codec, sender);
        }
        sendStatus(request.session(), true);
    }

    private void send(ReportDecoder report) {
        connection.appendFrames(report.buffer(), report.offset() - Frame.HEADER_LENGTH, ReportBatch.FRAME_LENGTH);
    }
}
