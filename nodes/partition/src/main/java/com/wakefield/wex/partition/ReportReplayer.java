package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.reports.BlockRange;
import com.wakefield.wex.partition.reports.ReportBlock;
import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends old reports on one gateway connection, one block at a time. Live reports share that connection and both event
 * loops, so long replays are paced, and the session that is closest to being current goes first.
 */
final class ReportReplayer {
    /** 512,000 reports a second. See journal/io-scheduler.md. */
    private static final long BLOCK_INTERVAL_NS = MICROSECONDS.toNanos(250);

    /** Lets the gaps of a failover be filled at once. */
    private static final long MAX_BURST_NS = 32 * BLOCK_INTERVAL_NS;

    /** A replay of at most this many reports is neither paced nor interrupted, so it ends at the live reports. */
    private static final int MAX_SHORT_REPORT_COUNT = 2 * ReportBlock.CAPACITY;

    private static final long REPAIR_DELAY_NS = MILLISECONDS.toNanos(2);

    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final ReportListener reportSink;
    private final IntConsumer endListener;
    private final PriorityQueue<Replay> replays =
            new PriorityQueue<>(Comparator.comparingLong(replay -> replay.missingReportCount));

    /** The replays that need the disk while another one's read is in progress. */
    private final List<Replay> blockedReplays = new ArrayList<>();

    private final IntHashSet pacedSessions = new IntHashSet();
    /** By session, the loaded blocks that its last batch had no room for. */
    private final Int2ObjectHashMap<BlockRange> unsentRanges = new Int2ObjectHashMap<>();

    private final DeltaCodec codec = ReportBlock.createCodec();
    private final Timer wakeUpTimer;
    private long nextBlockNs;
    private @Nullable Replay loadingReplay;
    private boolean loading;

    private static final class Replay {
        private final int session;
        private final long firstSequence;
        private final long missingReportCount;
        private @Nullable BlockRange range;
        private int remainingBlockCount = Integer.MAX_VALUE;

        Replay(int session, long firstSequence, long missingReportCount) {
            this.session = session;
            this.firstSequence = firstSequence;
            this.missingReportCount = missingReportCount;
        }

        boolean isPaced() {
            return missingReportCount > MAX_SHORT_REPORT_COUNT;
        }
    }

    /** {@code endListener} gets the session of each replay that has ended. */
    ReportReplayer(
            EventLoop loop, Replica<PartitionState> replica, ReportListener reportSink, IntConsumer endListener) {
        this.loop = loop;
        this.replica = replica;
        this.reportSink = reportSink;
        this.endListener = endListener;
        this.wakeUpTimer = loop.createTimer(() -> {});
    }

    /**
     * Queues one batch of reports from {@code nextReportSequence}, which must exist in {@code engine}. Unless
     * {@code maxReportCount} is 0, it limits a paced batch to whole blocks within it, or one.
     */
    void addReplay(MatchingEngine engine, int session, long nextReportSequence, int maxReportCount) {
        long firstSequence = engine.skipUnusedSequences(session, nextReportSequence);
        long reportCount =
                Recoveries.getOrdinal(engine.getLastReportSequence(session)) - Recoveries.getOrdinal(firstSequence) + 1;
        Replay replay = new Replay(session, firstSequence, reportCount);
        BlockRange unsentRange = unsentRanges.remove(session);
        if (unsentRange != null && unsentRange.startsWithBlockOf(firstSequence)) {
            replay.range = unsentRange;
        }
        if (maxReportCount > 0) {
            replay.remainingBlockCount = Math.max(1, maxReportCount / ReportBlock.CAPACITY);
        }
        replays.add(replay);
        if (replay.isPaced()) {
            pacedSessions.add(session);
        }
    }

    void cancelReplays(int session) {
        replays.removeIf(replay -> replay.session == session);
        blockedReplays.removeIf(replay -> replay.session == session);
        pacedSessions.remove(session);
        unsentRanges.remove(session);
        if (loadingReplay != null && loadingReplay.session == session) {
            loadingReplay = null;
        }
    }

    void cancelAllReplays() {
        replays.clear();
        blockedReplays.clear();
        pacedSessions.clear();
        unsentRanges.clear();
        loadingReplay = null;
    }

    /** A session that trades while it replays gets twice its own rate in addition, or it might never catch up. */
    void onLiveReport(int session) {
        if (!pacedSessions.isEmpty() && pacedSessions.contains(session)) {
            nextBlockNs -= 2 * BLOCK_INTERVAL_NS / ReportBlock.CAPACITY;
        }
    }

    /** Takes the next step of the first replay, if one is due, and returns whether it did. */
    boolean advanceReplay() {
        Replay replay = replays.peek();
        if (replay == null) {
            return false;
        }
        if (replay.range == null) {
            return loadBlocks(replay);
        }
        if (!replay.isPaced()) {
            replay.range.getBlocks().forEach(block -> sendBlock(replay, block));
            replay.range.getBlocks().clear();
        } else if (!replay.range.getBlocks().isEmpty()) {
            if (!tryReserveBlock()) {
                return false;
            }
            sendBlock(replay, replay.range.getBlocks().remove());
            replay.remainingBlockCount--;
        }
        if (replay.range.getBlocks().isEmpty() || replay.remainingBlockCount == 0) {
            replays.remove();
            finishReplay(replay, replay.range);
        }
        return true;
    }

    private boolean tryReserveBlock() {
        long nowNs = loop.getNowNs();
        if (nextBlockNs > nowNs) {
            wakeUpTimer.schedule(nextBlockNs - nowNs);
            return false;
        }
        nextBlockNs = Math.max(nextBlockNs, nowNs - MAX_BURST_NS) + BLOCK_INTERVAL_NS;
        return true;
    }

    private boolean loadBlocks(Replay replay) {
        OutputLog log = replica.getOutputLog();
        BlockRange range = replica.getStateMachine().getReports(replay.session).findBlocks(replay.firstSequence);
        if (range.load(
                position -> log.isCached(position) ? Optional.of(log.getCachedRecord(position)) : Optional.empty())) {
            replay.range = range;
            return true;
        }
        if (loading) {
            blockedReplays.add(replays.remove());
            return true;
        }
        loadingReplay = replays.remove();
        loading = true;
        log.readFiles(range::loadFromDisk, false, complete -> onLoaded(replay, range, complete));
        return true;
    }

    private void onLoaded(Replay replay, BlockRange range, boolean complete) {
        loading = false;
        replays.addAll(blockedReplays);
        blockedReplays.clear();
        if (replay != loadingReplay) {
            return;
        }
        loadingReplay = null;
        if (complete) {
            replay.range = range;
            replays.add(replay);
        } else {
            // The gateway asks again when it gets a status without the reports.
            replica.getOutputLog().reportDamage(range.getNextPosition());
            pacedSessions.remove(replay.session);
            loop.createTimer(() -> endListener.accept(replay.session)).schedule(REPAIR_DELAY_NS);
        }
    }

    private void finishReplay(Replay replay, BlockRange range) {
        pacedSessions.remove(replay.session);
        PartitionState state = replica.getDrainedStateMachine();
        if (!range.getBlocks().isEmpty()) {
            unsentRanges.put(replay.session, range);
        } else if (replay.remainingBlockCount > 0
                && range.getEndIndex() == state.getReports(replay.session).getSealedBlockCount()) {
            sendBlock(replay, state.copyOpenBlock(replay.session));
        }
        endListener.accept(replay.session);
    }

    private void sendBlock(Replay replay, ReportBlock block) {
        block.decode(codec, report -> {
            if (report.reportSequence() >= replay.firstSequence) {
                reportSink.onReport(report);
            }
        });
    }
}
