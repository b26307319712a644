package com.wakefield.wex.client;

import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.util.List;
import org.agrona.collections.LongHashSet;

/** Finds the enters and replaces that must no longer trade, among requests that have waited for a connection. */
final class StaleOrders {
    private StaleOrders() {}

    /**
     * Returns, for each of {@code requests}, why it is stale, or {@code Reason.NONE}. An order is stale if it was made
     * before {@code minCreationNs}, or if a later cancel from {@code firstUnsentRequestId} on covers it.
     */
    static Reason[] findReasons(List<StoredRequest> requests, long firstUnsentRequestId, long minCreationNs) {
        Reason[] reasons = new Reason[requests.size()];
        LongHashSet canceledOrderIds = new LongHashSet();
        LongHashSet canceledSymbols = new LongHashSet();
        for (int index = requests.size() - 1; index >= 0; index--) {
            RequestDecoder request = requests.get(index).getRequest();
            reasons[index] = Reason.NONE;
            if (!Requests.isCancel(request.action())) {
                long firstOrderId = request.action() == Action.ENTER ? request.orderId() : request.firstOrderId();
                if (canceledOrderIds.contains(firstOrderId)
                        || canceledSymbols.contains(request.symbol())
                        || canceledSymbols.contains(Symbols.ALL)) {
                    reasons[index] = Reason.CANCELED_UNSENT;
                } else if (requests.get(index).getCreationNs() - minCreationNs < 0) {
                    reasons[index] = Reason.EXPIRED_UNSENT;
                }
            } else if (request.requestId() >= firstUnsentRequestId && request.action() == Action.CANCEL) {
                canceledOrderIds.add(request.firstOrderId());
            } else if (request.requestId() >= firstUnsentRequestId) {
                canceledSymbols.add(request.symbol());
            }
        }
        return reasons;
    }
}
