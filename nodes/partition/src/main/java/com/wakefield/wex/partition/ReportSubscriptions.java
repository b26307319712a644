package com.wakefield.wex.partition;

import com.wakefield.wex.partition.reports.ClockSteps;
import com.wakefield.wex.partition.reports.LiveFrameCache;
import com.wakefield.wex.partition.reports.SessionFrameEncoder;
import com.wakefield.wex.partition.reports.SessionTable;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.replication.consensus.Replica;
import org.agrona.collections.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Passes each live frame to the gateway connections that have registered its session, and caches it for the others. */
final class ReportSubscriptions implements PartitionState.Listener {
    private final Replica<PartitionState> replica;
    private final SessionTable<ReportSender[]> sendersBySession = new SessionTable<>(() -> new ReportSender[0]);
    private final SessionFrameEncoder encoder = new SessionFrameEncoder();
    private final MatchTimer matchTimer;
    private @Nullable PartitionState observedState;
    private LiveFrameCache cache = new LiveFrameCache(Long.MAX_VALUE);
    private ReportSender[] liveSenders = {};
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
            cache = new LiveFrameCache(replica.getAppliedPosition());
            state.setListener(this);
        }
    }

    LiveFrameCache getCache() {
        return cache;
    }

    void add(int session, ReportSender sender) {
        sendersBySession.set(session, ArrayUtil.add(sendersBySession.get(session), sender));
    }

    void remove(int session, ReportSender sender) {
        sendersBySession.set(session, ArrayUtil.remove(sendersBySession.get(session), sender));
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
        cache.addReports(entryPosition, batch);
        if (liveSenders.length == 0) {
            return;
        }
        byte[] frames = batch.getFrames();
        int offset = 0;
        while (offset < batch.getLength()) {
            int session = ReportBatch.getSession(frames, offset);
            int length = ReportBatch.getFrameLength(frames, offset);
            for (ReportSender sender : sendersBySession.get(session)) {
                sender.queueLiveReport(session, batch.getBuffer(), offset, length);
            }
            offset += length;
        }
        for (ReportSender sender : liveSenders) {
            sender.sendQueuedReports(batch.getBuffer());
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
    public void onLogin(int session) {
        publishFrame(session, encodeStatus(session, false));
    }

    private void publishFrame(int session, Frame frame) {
        cache.addFrame(entryPosition, session, frame);
        for (ReportSender sender : sendersBySession.get(session)) {
            sender.sendLiveFrame(session, frame);
        }
    }
}
