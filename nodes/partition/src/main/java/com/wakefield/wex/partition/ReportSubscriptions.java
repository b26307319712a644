package com.wakefield.wex.partition;

import com.wakefield.wex.partition.reports.ClockSteps;
import com.wakefield.wex.partition.reports.LiveFrameCache;
import com.wakefield.wex.partition.reports.SessionFrameEncoder;
import com.wakefield.wex.partition.reports.SessionTable;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.replication.consensus.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Passes each live frame to the gateway connections that have registered its session, and caches it for the others. */
final class ReportSubscriptions implements PartitionState.Listener {
    /** About 30 us per iteration, for which the next input can wait. */
    private static final int MAX_LOGGED_BATCH_COUNT = 4;

    private static final ReportSender[] NO_SENDERS = {};

    private final Replica<PartitionState> replica;
    private final SessionTable<ReportSender[]> sendersBySession = new SessionTable<>(() -> NO_SENDERS);

    /** Sessions with the same senders share one array, so that their adjacent reports are passed on together. */
    private final Map<List<ReportSender>, ReportSender[]> senderArrays = new HashMap<>();

    private final SessionFrameEncoder encoder = new SessionFrameEncoder();
    private final MatchTimer matchTimer;
    private @Nullable PartitionState observedState;
    private LiveFrameCache cache = new LiveFrameCache(Long.MAX_VALUE, batch -> {});
    private ReportSender[] liveSenders = NO_SENDERS;
    private long entryPosition;

    ReportSubscriptions(Replica<PartitionState> replica, MatchTimer matchTimer) {
        this.replica = replica;
        this.matchTimer = matchTimer;
    }

    /** Call this on each change of the serving role. A recovery can have replaced the state machine. */
    void observeStateMachine() {
        PartitionState state = replica.getStateMachine();
        if (observedState != state) {
            observedState = state;
            cache = state.createFrameCache(replica.getAppliedPosition());
            state.setListener(this);
        }
    }

    LiveFrameCache getCache() {
        return cache;
    }

    /** Call this in an iteration that has applied no entry. Returns a positive number if it has logged reports. */
    int logDeferredReports() {
        int batchCount = 0;
        while (batchCount < MAX_LOGGED_BATCH_COUNT
                && cache.hasUnloggedReports()
                && observedState == replica.getStateMachine()
                && !replica.getOutputLog().isBacklogFull()) {
            cache.logBatch();
            batchCount++;
        }
        return batchCount;
    }

    void add(int session, ReportSender sender) {
        setSenders(session, ArrayUtil.add(sendersBySession.get(session), sender));
    }

    void remove(int session, ReportSender sender) {
        setSenders(session, ArrayUtil.remove(sendersBySession.get(session), sender));
    }

    /** Call this once {@code sender} has no sessions. */
    void onClose(ReportSender sender) {
        senderArrays.keySet().removeIf(senders -> senders.contains(sender));
    }

    void setLive(ReportSender sender, boolean isLive) {
        liveSenders = ArrayUtil.remove(liveSenders, sender);
        if (isLive) {
            liveSenders = ArrayUtil.add(liveSenders, sender);
        }
    }

    /** Returns a frame that is valid until the next status. */
    Frame encodeStatus(int session, boolean endsReplay) {
        PartitionState state = replica.getDrainedStateMachine();
        return encoder.encodeStatus(
                session,
                state.getSessionStatus(session),
                computeHistory(session).size(),
                replica.getAppliedPosition(),
                endsReplay);
    }

    StreamHistory computeHistory(int session) {
        PartitionState state = replica.getDrainedStateMachine();
        return state.getStreamHistories()
                .computeHistory(session, state.getSessionStatus(session).lastReportSequence());
    }

    @Override
    public void onEntryStart() {
        entryPosition = replica.getAppliedPosition();
        matchTimer.onEntryStart();
    }

    @Override
    public void onEntryEnd() {
        matchTimer.onEntryEnd();
    }

    @Override
    public void onReports(ReportBatch batch) {
        matchTimer.onReports(batch);
        if (liveSenders.length == 0) {
            // No reply waits, and the newest batch is still in the processor's cache. The second drains a queue.
            cache.logBatch();
            if (cache.hasUnloggedReports()) {
                cache.logBatch();
            }
            return;
        }
        byte[] frames = batch.getFrames();
        int offset = 0;
        while (offset < batch.getLength()) {
            int startOffset = offset;
            ReportSender[] senders = sendersBySession.get(ReportBatch.getSession(frames, offset));
            do {
                offset += ReportBatch.getFrameLength(frames, offset);
            } while (offset < batch.getLength()
                    && sendersBySession.get(ReportBatch.getSession(frames, offset)) == senders);
            for (ReportSender sender : senders) {
                sender.sendLiveReports(batch.getBuffer(), startOffset, offset);
            }
        }
    }

    @Override
    public void onClockStep(int session, ClockSteps.Step step) {
        publishFrame(session, encoder.encodeClockStep(session, step.stepPosition(), step.reportSequence()));
    }

    @Override
    public void onSegments(int session, StreamHistory history, int firstIndex) {
        for (int index = firstIndex; index < history.size(); index++) {
            publishFrame(session, encoder.encodeSegment(session, history, index));
        }
    }

    @Override
    public void onStatusChange(int session) {
        publishFrame(session, encodeStatus(session, false));
    }

    private void setSenders(int session, ReportSender[] senders) {
        sendersBySession.set(session, senderArrays.computeIfAbsent(List.of(senders), unused -> senders));
    }

    private void publishFrame(int session, Frame frame) {
        cache.addFrame(entryPosition, session, frame);
        for (ReportSender sender : sendersBySession.get(session)) {
            sender.sendLiveFrame(session, frame);
        }
    }
}
