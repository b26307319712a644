package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.RepairRequestDecoder;
import com.wakefield.wex.protocol.codec.RepairResponseDecoder;
import com.wakefield.wex.protocol.codec.SegmentChunkDecoder;
import com.wakefield.wex.protocol.codec.SegmentRequestDecoder;
import com.wakefield.wex.replication.SurgeDetector;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.log.SegmentCompressor;
import com.wakefield.wex.replication.repair.LogRepairer;
import com.wakefield.wex.replication.repair.RepairSource;
import com.wakefield.wex.replication.storage.Storage;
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

    LogMaintainer(EventLoop loop, Storage<?> storage, List<RepairSource> sources, LongSupplier savedPosition) {
        this.storage = storage;
        Worker archiveWorker = loop.createWorker("archiver");
        Worker monitorWorker = loop.createWorker("segment-monitor");
        OutputLog outputLog = storage.getOutputLog();
        journalRepairer = new LogRepairer(
                loop,
                storage.getJournal(),
                sources,
                () -> Math.min(savedPosition.getAsLong(), storage.getSyncer().getStoredPosition()),
                monitorWorker);
        outputRepairer = new LogRepairer(loop, outputLog, sources, outputLog::getWrittenPosition, monitorWorker);
        Worker compressionWorker = loop.createWorker("compressor");
        journalCompressor = new SegmentCompressor(storage.getJournal(), compressionWorker, archiveWorker);
        outputCompressor = new SegmentCompressor(outputLog, compressionWorker, archiveWorker);
    }

    boolean hasVerifiedHistory() {
        return journalRepairer.isVerifiedUpTo(storage.getRestoredPosition())
                && outputRepairer.isVerifiedUpTo(storage.getRestoredOutputPosition());
    }

    boolean hasHistory() {
        return journalRepairer.isCompleteUpTo(storage.getRestoredPosition())
                && outputRepairer.isCompleteUpTo(storage.getRestoredOutputPosition());
    }

    void poll(long nowNs) {
        surgeDetector.recordPosition(
                nowNs,
                storage.getJournal().getEndPosition() + storage.getOutputLog().getEndPosition());
        boolean surging = surgeDetector.isSurging(nowNs);
        storage.getJournal().setSurging(surging);
        storage.getOutputLog().getPacer().setSurging(surging);
        journalCompressor.poll(nowNs, journalRepairer.getIntactPosition(storage.getRestoredPosition()), surging);
        outputCompressor.poll(nowNs, outputRepairer.getIntactPosition(storage.getRestoredOutputPosition()), surging);
        boolean catchingUp =
                !storage.getApplier().isCurrent(storage.getJournal().getEndPosition());
        // The backlog includes the last verified batch only after those calls.
        journalRepairer.poll(
                nowNs, storage.getRestoredPosition(), surging, journalCompressor.isBacklogFull(), catchingUp);
        outputRepairer.poll(
                nowNs, storage.getRestoredOutputPosition(), surging, outputCompressor.isBacklogFull(), catchingUp);
    }

    /** Handles a peer's request or response of a repair. */
    void onFrame(Connection connection, Frame frame) {
        switch (frame.getType()) {
            case RepairRequestDecoder.TEMPLATE_ID -> {
                RepairRequestDecoder request = frame.decode(new RepairRequestDecoder());
                getRepairer(request.log()).onRequest(connection, request);
            }
            case RepairResponseDecoder.TEMPLATE_ID -> {
                RepairResponseDecoder response = frame.decode(new RepairResponseDecoder());
                getRepairer(response.log()).onResponse(frame, response);
            }
            case SegmentRequestDecoder.TEMPLATE_ID -> {
                SegmentRequestDecoder request = frame.decode(new SegmentRequestDecoder());
                getRepairer(request.log()).onSegmentRequest(connection, request);
            }
            case SegmentChunkDecoder.TEMPLATE_ID -> {
                SegmentChunkDecoder chunk = frame.decode(new SegmentChunkDecoder());
                getRepairer(chunk.log()).onSegmentChunk(connection, frame, chunk);
            }
            default -> throw frame.createUnexpectedTypeException();
        }
    }

    private LogRepairer getRepairer(LogKind kind) {
        return kind == LogKind.JOURNAL ? journalRepairer : outputRepairer;
    }
}
