package com.wakefield.wex.fix.session;

import com.wakefield.wex.admin.activity.ActivityMeter;
import com.wakefield.wex.transport.metrics.MetricSink;

/** What a FIX gateway has counted since its start. */
public final class FixCounters {
    long receivedCount;
    long sentCount;
    long resentCount;
    long busyCount;
    private long localBusyCount;
    long sessionRejectCount;
    long refusedLogonCount;
    int sessionCount;

    /** Only the orders that reach no gateway, since the gateways count the others. */
    private final ActivityMeter activity;

    public FixCounters(long nowNs) {
        activity = new ActivityMeter(nowNs);
    }

    void recordLocalBusyReply(int session) {
        localBusyCount++;
        ActivityMeter.MemberCounts counts = activity.getMemberCounts(session);
        counts.addMessages(1);
        counts.addBusyReply();
    }

    public void collectMetrics(MetricSink sink, long nowNs) {
        activity.collectMetrics(sink, nowNs);
        sink.addGauge("fix_sessions", "FIX sessions that are logged on.", sessionCount);
        sink.addCounter("fix_received_messages", "FIX messages received.", receivedCount);
        sink.addCounter("fix_sent_messages", "FIX messages sent for the first time.", sentCount);
        sink.addCounter("fix_resent_messages", "FIX messages sent for a ResendRequest.", resentCount);
        sink.addCounter("fix_busy_replies", "Busy replies to FIX sessions, those of gateways included.", busyCount);
        sink.addCounter("fix_local_busy_replies", "Orders that reached no gateway because of busy.", localBusyCount);
        sink.addCounter("fix_session_rejects", "Messages that got a session-level Reject.", sessionRejectCount);
        sink.addCounter("fix_refused_logons", "FIX connections closed without a valid Logon.", refusedLogonCount);
    }
}
