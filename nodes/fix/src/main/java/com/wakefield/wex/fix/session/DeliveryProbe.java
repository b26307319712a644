package com.wakefield.wex.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.fix.message.FieldValue;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.fix.store.UnconfirmedReports;
import com.wakefield.wex.transport.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Learns which reports a member has received, so that a sequence reset does not repeat them. FIX has no
 * acknowledgement, but the answer to a TestRequest shows that the engine has read what preceded it.
 */
final class DeliveryProbe {
    private final SessionServer server;
    private final ActiveSession session;
    private final MessageSender sender;
    private final Timer timer;
    private @Nullable String testReqId;
    private long probedPosition;

    DeliveryProbe(SessionServer server, ActiveSession session, MessageSender sender) {
        this.server = server;
        this.session = session;
        this.sender = sender;
        this.timer = server.getLoop().createTimer(this::sendProbeIfNeeded);
    }

    /** Probes at most once in {@code intervalNs}, or never if that is 0. */
    void start(long intervalNs) {
        stop();
        if (intervalNs > 0) {
            timer.scheduleRepeating(intervalNs);
        }
    }

    void stop() {
        timer.cancel();
        testReqId = null;
    }

    /** An engine may answer a TestRequest that follows a gap. */
    void onResendRequest() {
        testReqId = null;
    }

    void onHeartbeat(FieldValue answeredTestReqId) {
        if (testReqId != null && answeredTestReqId.contentEquals(testReqId)) {
            testReqId = null;
            server.getInputs().appendConfirmation(session.getAccount().session(), probedPosition);
        }
    }

    /** Probes now, unless an unanswered probe covers the reports before {@code position}. */
    void requestConfirmation(long position) {
        if (testReqId == null || probedPosition < position) {
            sendProbeIfNeeded();
        }
    }

    private void sendProbeIfNeeded() {
        if (!sender.isSendingNewMessages()) {
            return;
        }
        UnconfirmedReports reports =
                server.getState(session.getAccount()).getMessageStore().getUnconfirmedReports();
        if (!reports.isEmpty()) {
            probedPosition = reports.getEndPosition();
            testReqId = "delivery-" + server.getLoop().getClock().getWallClockNs();
            session.send(SessionMessages.createMessage(FIX44MsgTypes.TestRequest, testReqId));
        }
    }
}
