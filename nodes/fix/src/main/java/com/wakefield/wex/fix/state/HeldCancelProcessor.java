package com.wakefield.wex.fix.state;

import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.orders.ClOrdIds;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.util.function.IntPredicate;

/**
 * Releases the cancels and mass cancels that have waited for the first replay of a partition. The replay has shown
 * which of them repeat a ClOrdID from before a loss of the journal. Those are answered as duplicates.
 */
final class HeldCancelProcessor {
    private final FixState state;
    private final RequestProcessor requests;

    HeldCancelProcessor(FixState state, RequestProcessor requests) {
        this.state = state;
        this.requests = requests;
    }

    void onPartitionReplayed(SessionState session, int partition) {
        if (session.hasReplayedDay) {
            return;
        }
        boolean isFirstReplay = !session.isReplayed(partition);
        session.replayedPartitions.set(partition);
        answerDuplicates(session);
        releaseCancels(session, replayed -> isFirstReplay && replayed == partition);
        requests.getSideCancels().continueRequests(session);
    }

    void onDayReplayed(SessionState session) {
        if (!session.hasReplayedDay) {
            answerDuplicates(session);
            session.hasReplayedDay = true;
            releaseCancels(session, partition -> !session.replayedPartitions.get(partition));
        }
        requests.getSideCancels().continueRequests(session);
    }

    private void answerDuplicates(SessionState session) {
        session.pendingRequests.forEach(pending -> {
            if (SideCancelProcessor.isSideCancel(pending) && isRecovered(session, pending)) {
                session.sideCancels.getProgress(pending.request().requestId()).isDuplicate = true;
            } else if ((PendingRequests.isHeld(pending) || session.awaitsReplay(pending.request()))
                    && isRecovered(session, pending)) {
                if (!PendingRequests.isDigestMarker(pending)) {
                    requests.answerDuplicate(session, pending);
                }
                requests.completeRequest(session);
            }
        });
    }

    private void releaseCancels(SessionState session, IntPredicate newPartitions) {
        session.pendingRequests.forEach(pending -> {
            if (PendingRequests.isHeld(pending)) {
                requests.releaseCancel(session, pending);
            } else if (SideCancelProcessor.isSideCancel(pending)
                    && !state.getFormat().isBefore(FixFormat.V4)) {
                requests.getSideCancels().coverReplayedOrders(session, pending, newPartitions);
            } else if (SessionState.isMassCancelWithDigest(pending.request())) {
                releaseMassCancel(session, pending.request(), newPartitions);
            }
        });
    }

    private void releaseMassCancel(SessionState session, RequestDecoder request, IntPredicate newPartitions) {
        FixState.Listener listener = state.getListener();
        int firstLoginNumber = session.pendingRequests.getFirstLoginNumber();
        if (session.hasReplayedDay) {
            // The partitions that have it already treat it as after a new login.
            listener.onRequest(session, request, Attributes.NONE, firstLoginNumber);
        } else {
            session.getReplayedPartitions()
                    .filter(newPartitions)
                    .forEach(
                            partition -> listener.onPartitionMassCancel(session, request, firstLoginNumber, partition));
        }
    }

    private boolean isRecovered(SessionState session, FixRequestInputDecoder pending) {
        return session.usedClOrdIds
                .select(pending.buffer(), ClOrdIds.getOffset(pending), state.getFormat())
                .isRecovered();
    }
}
