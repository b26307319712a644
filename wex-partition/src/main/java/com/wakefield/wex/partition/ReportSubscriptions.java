package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import org.agrona.collections.ArrayUtil;
import org.agrona.collections.Int2ObjectHashMap;

/** Passes each live result to the gateway connections that subscribe to its session. */
final class ReportSubscriptions implements PartitionState.Listener {
    private static final ReportSender[] NO_SENDERS = {};

    private final Int2ObjectHashMap<ReportSender[]> sendersBySession = new Int2ObjectHashMap<>();

    void add(int session, ReportSender sender) {
        sendersBySession.put(session, ArrayUtil.add(getSenders(session), sender));
    }

    void remove(int session, ReportSender sender) {
        sendersBySession.put(session, ArrayUtil.remove(getSenders(session), sender));
    }

    @Override
    public void onReport(ReportDecoder report) {
        for (ReportSender sender : getSenders(report.session())) {
            sender.sendLiveReport(report);
        }
    }

    @Override
    public void onLogin(int session) {
        for (ReportSender sender : getSenders(session)) {
            sender.sendStatus(session, false);
        }
    }

    private ReportSender[] getSenders(int session) {
        return sendersBySession.getOrDefault(session, NO_SENDERS);
    }
}
