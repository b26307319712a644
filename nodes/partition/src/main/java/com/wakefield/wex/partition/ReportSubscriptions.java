package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import org.agrona.collections.ArrayUtil;

/** Passes each live result to the gateway connections that subscribe to its session. */
final class ReportSubscriptions implements PartitionState.Listener {

    private final SessionTable<ReportSender[]> sendersBySession = new SessionTable<>(() -> new ReportSender[0]);
    private final MatchTimer matchTimer;

    ReportSubscriptions(MatchTimer matchTimer) {
        this.matchTimer = matchTimer;
    }

    void add(int session, ReportSender sender) {
        sendersBySession.set(session, ArrayUtil.add(sendersBySession.get(session), sender));
    }

    void remove(int session, ReportSender sender) {
        sendersBySession.set(session, ArrayUtil.remove(sendersBySession.get(session), sender));
    }

    @Override
    public void onEntryStart() {
        matchTimer.onEntryStart();
    }

    @Override
    public void onEntryEnd() {
        matchTimer.onEntryEnd();
    }

    @Override
    public void onReport(ReportDecoder report) {
        matchTimer.onReport(report);
        for (ReportSender sender : sendersBySession.get(report.session())) {
            sender.sendLiveReport(report);
        }
    }

    @Override
    public void onClockStep(int session, ClockSteps.Step step) {
        for (ReportSender sender : sendersBySession.get(session)) {
            sender.sendClockStep(session, step);
        }
    }

    @Override
    public void onSegments(int session, StreamHistory history, int firstIndex) {
        for (ReportSender sender : sendersBySession.get(session)) {
            sender.sendSegments(session, history, firstIndex);
        }
    }

    @Override
    public void onLogin(int session) {
        for (ReportSender sender : sendersBySession.get(session)) {
            sender.sendStatus(session, false);
        }
    }
}
