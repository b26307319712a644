package com.wakefield.wex.partition;

import static java.util.Objects.requireNonNull;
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
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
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

    /** A drop copy of many sessions asks for parts of blocks. Each costs at least as much as this many reports. */
    private static final int MIN_PACED_REPORT_COUNT = 16;

    /** Lets the gaps of a failover be filled at once. */
    private static final long MAX_BURST_NS = 32 * BLOCK_INTERVAL_NS;

    /** A replay of at most this many reports is neither paced nor interrupted, so it ends at the live reports. */
    private static final int MAX_SHORT_REPORT_COUNT = 2 * ReportBlock.CAPACITY;

    private static final long REPAIR_DELAY_NS = MILLISECONDS.toNanos(2);

    private static final Comparator<Replay> REPLAY_ORDER =
            Comparator.comparingLong(replay -> replay.missingReportCount);

    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final ReportListener reportSink;
    private final IntConsumer endListener;
    private final PriorityQueue<Replay> replays = new PriorityQueue<>(REPLAY_ORDER);

    /** The replays that need the disk while another one's read is in progress. */
    private final PriorityQueue<Replay> blockedReplays = new PriorityQueue<>(REPLAY_ORDER);

    private final Int2ObjectHashMap<ReplayScope> scopesBySession = new Int2ObjectHashMap<>();

    private final IntHashSet pacedSessions = new IntHashSet();
    private final DeltaCodec codec = ReportBlock.createCodec();
    private final Timer wakeUpTimer;
    private long nextBlockNs;
    private long decodedSequence;

    private boolean loading;

    /** What the replays of one session share until {@link #cancelReplays}. */
    private static final class ReplayScope {
        /** The loaded blocks that the last batch had no room for. */
        private @Nullable BlockRange unsentRange;
    }

    private static final class Replay {
        private final int session;
        private final ReplayScope scope;
        private final long missingReportCount;
        private final boolean isPaced;
        private long nextSequence;
        private int remainingCount;
        private @Nullable BlockRange range;

        Replay(int session, ReplayScope scope, long firstSequence, long missingReportCount, int maxReportCount) {
            this.session = session;
            this.scope = scope;
            this.nextSequence = firstSequence;
            this.missingReportCount = missingReportCount;
            this.remainingCount = maxReportCount > 0 ? maxReportCount : Integer.MAX_VALUE;
            this.isPaced = missingReportCount > Math.min(remainingCount, MAX_SHORT_REPORT_COUNT);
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
     * {@code maxReportCount} is 0, it limits the batch.
     */
    void addReplay(MatchingEngine engine, int session, long nextReportSequence, int maxReportCount) {
        long firstSequence = engine.skipUnusedSequences(session, nextReportSequence);
        long reportCount =
                Recoveries.getOrdinal(engine.getLastReportSequence(session)) - Recoveries.getOrdinal(firstSequence) + 1;
        ReplayScope scope = scopesBySession.computeIfAbsent(session, unused -> new ReplayScope());
        Replay replay = new Replay(session, scope, firstSequence, reportCount, maxReportCount);
        if (scope.unsentRange != null && scope.unsentRange.startsWithBlockOf(firstSequence)) {
            replay.range = scope.unsentRange;
        }
        scope.unsentRange = null;
        replays.add(replay);
        if (replay.isPaced) {
            pacedSessions.add(session);
        }
    }

    /** The replays leave the queues at their turn, so that a drop copy's logout needs no search per session. */
    void cancelReplays(int session) {
        scopesBySession.remove(session);
        pacedSessions.remove(session);
    }

    void cancelAllReplays() {
        replays.clear();
        blockedReplays.clear();
        pacedSessions.clear();
        scopesBySession.clear();
    }

    boolean hasPacedReplays() {
        return !pacedSessions.isEmpty();
    }

    /** A session that trades while it replays gets twice its own rate in addition, or it might never catch up. */
    void onLiveReport(int session) {
        if (pacedSessions.contains(session)) {
            nextBlockNs -= 2 * BLOCK_INTERVAL_NS / ReportBlock.CAPACITY;
        }
    }

    /** Takes the next step of the first replay, if one is due, and returns whether it did. */
    boolean advanceReplay() {
        if (!loading && !blockedReplays.isEmpty()) {
            startLoading(blockedReplays.remove());
            return true;
        }
        Replay replay = replays.peek();
        if (replay == null) {
            return false;
        }
        if (isCanceled(replay)) {
            replays.remove();
        } else if (replay.range == null) {
            loadCachedBlocks(replay);
        } else if (replay.isPaced && nextBlockNs > loop.getNowNs()) {
            wakeUpTimer.schedule(nextBlockNs - loop.getNowNs());
            return false;
        } else {
            continueReplay(replay, replay.range);
        }
        return true;
    }

    private boolean isCanceled(Replay replay) {
        return scopesBySession.get(replay.session) != replay.scope;
    }

    private void loadCachedBlocks(Replay replay) {
        OutputLog log = replica.getOutputLog();
        replay.range = replica.getStateMachine().getReports(replay.session).findBlocks(replay.nextSequence);
        if (!replay.range.load(
                position -> log.isCached(position) ? Optional.of(log.getCachedRecord(position)) : Optional.empty())) {
            blockedReplays.add(replays.remove());
        }
    }

    private void startLoading(Replay replay) {
        if (!isCanceled(replay)) {
            loading = true;
            BlockRange range = requireNonNull(replay.range);
            replica.getOutputLog().readFiles(range::loadFromDisk, false, complete -> onLoaded(replay, range, complete));
        }
    }

    private void onLoaded(Replay replay, BlockRange range, boolean complete) {
        loading = false;
        if (complete) {
            replays.add(replay);
        } else if (!isCanceled(replay)) {
            // The gateway asks again when it gets a status without the reports.
            replica.getOutputLog().reportDamage(range.getNextPosition());
            pacedSessions.remove(replay.session);
            loop.createTimer(() -> endListener.accept(replay.session)).schedule(REPAIR_DELAY_NS);
        }
    }

    /** Sends one sealed block of a paced replay, or all of another. The open block follows the last at once. */
    private void continueReplay(Replay replay, BlockRange range) {
        Queue<ReportBlock> blocks = range.getBlocks();
        while (!blocks.isEmpty()) {
            if (sendBlock(replay, blocks.element())) {
                blocks.remove();
            }
            if (replay.isPaced || replay.remainingCount == 0) {
                break;
            }
        }
        if (!blocks.isEmpty() && replay.remainingCount > 0) {
            return;
        }

        replays.remove();
        pacedSessions.remove(replay.session);
        PartitionState state = replica.getDrainedStateMachine();
        if (!blocks.isEmpty()) {
            replay.scope.unsentRange = range;
        } else if (replay.remainingCount > 0
                && range.getEndIndex() == state.getReports(replay.session).getSealedBlockCount()) {
            sendBlock(replay, state.copyOpenBlock(replay.session));
        }
        endListener.accept(replay.session);
    }

    /** Returns whether the batch had room for the block's last report. */
    private boolean sendBlock(Replay replay, ReportBlock block) {
        int previousCount = replay.remainingCount;
        block.decode(codec, report -> {
            decodedSequence = report.reportSequence();
            if (decodedSequence >= replay.nextSequence && replay.remainingCount > 0) {
                replay.nextSequence = decodedSequence + 1;
                replay.remainingCount--;
                reportSink.onReport(report);
            }
        });
        if (replay.isPaced) {
            int reportCount = Math.max(MIN_PACED_REPORT_COUNT, previousCount - replay.remainingCount);
            nextBlockNs = Math.max(nextBlockNs, loop.getNowNs() - MAX_BURST_NS)
                    + BLOCK_INTERVAL_NS * reportCount / ReportBlock.CAPACITY;
        }
        return decodedSequence < replay.nextSequence;
    }
}
