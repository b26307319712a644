package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.RepairRequestDecoder;
import com.wakefield.wex.protocol.codec.RepairResponseDecoder;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.log.SegmentCompressor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.util.List;
import java.util.function.LongSupplier;

/** Fetches missing or damaged parts of the journal and the output log from peers, and compresses the intact parts. */
final class LogMaintainer {
    private final Storage<?> storage;
    private final LogRepairer journalRepairer;
    private final LogRepairer outputRepairer;
    private final SegmentCompressor journalCompressor;
    private final SegmentCompressor outputCompressor;
    private final SurgeDetector surgeDetector = new SurgeDetector();

    LogMaintainer(EventLoop loop, Storage<?> storage, List<Peer> peers, LongSupplier savedPosition) {
        this.storage = storage;
        Worker archiveWorker = loop.createWorker("archiver");
        OutputLog outputLog = storage.getOutputLog();
        journalRepairer = new LogRepairer(
                loop,
                storage.getJournal(),
                peers,
                () -> Math.min(savedPosition.getAsLong(), storage.getSyncer().getStoredPosition()),
                archiveWorker);
        outputRepairer = new LogRepairer(loop, outputLog, peers, outputLog::getWrittenPosition, archiveWorker);
        Worker compressionWorker = loop.createWorker("compressor");
        journalCompressor = new SegmentCompressor(storage.getJournal(), compressionWorker, archiveWorker);
        outputCompressor = new SegmentCompressor(outputLog, compressionWorker, archiveWorker);
    }

    boolean hasCompleteHistory() {
        return journalRepairer.isCompleteUpTo(storage.getRestoredPosition())
                && outputRepairer.isCompleteUpTo(storage.getRestoredOutputPosition());
    }

    void poll(long nowNs) {
        surgeDetector.recordPosition(
                nowNs,
                storage.getJournal().getEndPosition() + storage.getOutputLog().getEndPosition());
        boolean surging = surgeDetector.isSurging(nowNs);
        storage.getJournal().setSurging(surging);
        journalCompressor.poll(nowNs, journalRepairer.getIntactPosition(storage.getRestoredPosition()), surging);
        outputCompressor.poll(nowNs, outputRepairer.getIntactPosition(storage.getRestoredOutputPosition()), surging);
        // The backlog includes the last verified batch only after those calls.
        journalRepairer.poll(nowNs, storage.getRestoredPosition(), surging, journalCompressor.isBacklogFull());
        outputRepairer.poll(nowNs, storage.getRestoredOutputPosition(), surging, outputCompressor.isBacklogFull());
    }

    void onRepairRequest(Connection connection, RepairRequestDecoder request) {
        getRepairer(request.log()).onRequest(connection, request);
    }

    void onRepairResponse(Frame frame, RepairResponseDecoder response) {
        getRepairer(response.log()).onResponse(frame, response);
    }

    private LogRepairer getRepairer(LogKind kind) {
        return kind == LogKind.JOURNAL ? journalRepairer : outputRepairer;
    }
}
