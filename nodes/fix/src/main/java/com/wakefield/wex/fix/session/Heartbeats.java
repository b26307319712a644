package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.function.Consumer;

/** Sends a Heartbeat on an idle connection, and a TestRequest to a silent member before its timeout. */
final class Heartbeats {
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(200);
    private static final long PROBE_TIMEOUT_NS = SECONDS.toNanos(2);

    /** Any message shows that the member is there, so a probe is sent only after this much silence. */
    private static final long PROBE_DELAY_NS = MILLISECONDS.toNanos(400);

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    /** A member may be late by this fraction of the interval, for its transmission time. */
    private static final int TOLERANCE_DIVISOR = 5;

    private final EventLoop loop;
    private final ActiveSession session;
    private final MessageSender sender;
    private final Consumer<String> onTimeout;
    private final Timer timer;
    private long intervalNs;
    private long lastReceivedNs;
    private long lastHeartbeatNs;
    private long probeDeadlineNs = NO_DEADLINE;
    private long replyDeadlineNs = NO_DEADLINE;

    Heartbeats(EventLoop loop, ActiveSession session, MessageSender sender, Consumer<String> onTimeout) {
        this.loop = loop;
        this.session = session;
        this.sender = sender;
        this.onTimeout = onTimeout;
        this.timer = loop.createTimer(this::checkDeadlines);
    }

    void start(int intervalSeconds) {
        intervalNs = SECONDS.toNanos(intervalSeconds);
        lastHeartbeatNs = loop.getNowNs();
        onReceive();
        timer.scheduleRepeating(CHECK_INTERVAL_NS);
    }

    void stop() {
        timer.cancel();
    }

    void onReceive() {
        lastReceivedNs = loop.getNowNs();
        probeDeadlineNs = NO_DEADLINE;
        replyDeadlineNs = NO_DEADLINE;
    }

    /** Sends a TestRequest with a short timeout, unless a message arrives first. */
    void probeMember() {
        probeDeadlineNs = Math.min(probeDeadlineNs, loop.getNowNs() + PROBE_DELAY_NS);
    }

    private void checkDeadlines() {
        long nowNs = loop.getNowNs();
        if (nowNs >= probeDeadlineNs) {
            probeDeadlineNs = NO_DEADLINE;
            sendTestRequest(PROBE_TIMEOUT_NS);
        }
        if (nowNs >= replyDeadlineNs) {
            onTimeout.accept("no reply to a TestRequest");
        } else if (intervalNs > 0) {
            if (nowNs - lastReceivedNs > intervalNs + intervalNs / TOLERANCE_DIVISOR) {
                sendTestRequest(Math.max(intervalNs, PROBE_TIMEOUT_NS));
            }
            // The next check can be slightly late, so the margin is more than one interval between checks.
            if (nowNs + CHECK_INTERVAL_NS * 3 / 2 - Math.max(sender.getLastSentNs(), lastHeartbeatNs) > intervalNs) {
                lastHeartbeatNs = nowNs;
                session.send(SessionMessages.createMessage(FIX44MsgTypes.Heartbeat, ""));
            }
        }
    }

    private void sendTestRequest(long timeoutNs) {
        if (loop.getNowNs() + timeoutNs < replyDeadlineNs) {
            replyDeadlineNs = loop.getNowNs() + timeoutNs;
            session.send(SessionMessages.createMessage(
                    FIX44MsgTypes.TestRequest, Long.toString(loop.getClock().getWallClockNs())));
        }
    }
}
