package com.wakefield.wex.checker;

import com.wakefield.wex.checker.history.Hashes;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** A recorded request, and what its answers have shown so far. */
final class SentRequest {
    final int session;
    final long requestId;
    final long symbol;
    final long hash;
    final long termsHash;
    final long sendTimeNs;

    /** The new order ID, or the target of a cancel. */
    final long orderId;

    /** The number of answers that are due and have not arrived. */
    int missingAnswerCount;

    /** Whether its outcome is known. {@code UNAVAILABLE} is an answer that leaves the outcome open. */
    boolean settled;

    boolean hasSequencedAnswer;

    /** The first request with this order ID. It holds the next two fields for all the application's retries. */
    SentRequest firstCopy = this;

    long effectiveRequestId = Long.MAX_VALUE;
    long refusedRequestId = Long.MIN_VALUE;

    private final Action action;
    private final int quantity;
    private final int price;
    private final long attributesHash;
    private final @Nullable IntHashSet answeredPartitions;

    SentRequest(int session, RequestDecoder request, Attributes attributes, int partitionCount, long sendTimeNs) {
        this.sendTimeNs = sendTimeNs;
        this.session = session;
        this.requestId = request.requestId();
        this.action = request.action();
        this.orderId = action == Action.CANCEL ? request.firstOrderId() : request.orderId();
        this.symbol = request.symbol();
        this.quantity = request.quantity();
        this.price = request.price();
        this.attributesHash = Hashes.combine(0, attributes);
        this.hash = Hashes.hashRequest(request, attributes);
        this.termsHash = Hashes.hashRequestTerms(request, attributes);
        this.missingAnswerCount = Requests.isForAllPartitions(request) ? Math.max(1, partitionCount) : 1;
        this.answeredPartitions = missingAnswerCount > 1 ? new IntHashSet() : null;
    }

    void countAnswer(ReportDecoder answer) {
        if (answeredPartitions == null || answer.reportSequence() == 0) {
            missingAnswerCount = 0;
        } else if (missingAnswerCount > 0 && answeredPartitions.add(answer.partition())) {
            missingAnswerCount--;
        }
    }

    boolean isCancel() {
        return Requests.isCancel(action);
    }

    boolean isMassCancel() {
        return action == Action.MASS_CANCEL;
    }

    boolean isWholeCancel() {
        return action == Action.CANCEL && quantity == 0;
    }

    /** Returns whether {@code answer} repeats this request's main fields, and the attributes of an enter. */
    boolean matchesAnswer(ReportDecoder answer, Attributes answerAttributes, boolean overFix) {
        // FIX amends the quantity of a replace that leaves nothing open to what has filled.
        boolean isAmended = overFix && answer.reportType() == ReportType.REPLACED && answer.leavesQuantity() == 0;
        boolean matchesQuantity = isAmended ? answer.quantity() >= quantity : answer.quantity() == quantity;
        return answer.symbol() == symbol
                && (answer.orderId() == orderId || (action == Action.CANCEL && answer.firstOrderId() == orderId))
                && (action != Action.ENTER || Hashes.combine(0, answerAttributes) == attributesHash)
                && (isCancel() || (matchesQuantity && answer.price() == price));
    }

    @Override
    public String toString() {
        return "request " + requestId + " of session " + session + " (" + action + " " + Symbols.decode(symbol)
                + ", order ID " + orderId + ")";
    }
}
