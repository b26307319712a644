package com.wakefield.wex.fix.session;

import com.wakefield.wex.protocol.codec.FixSymbolRouteEncoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.Connection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.LongArrayList;

/**
 * The orders that earlier native logins of a session have left unanswered. Each gets busy once its own partition has
 * been replayed without an outcome for it. Only an order gateway knows which partition's journal lists a symbol.
 */
final class UnansweredOrders {
    private final InputWriter inputs;
    private final int session;
    private final Map<Long, LongArrayList> requestIdsBySymbol = new LinkedHashMap<>();

    UnansweredOrders(InputWriter inputs, int session) {
        this.inputs = inputs;
        this.session = session;
    }

    void add(RequestDecoder order) {
        requestIdsBySymbol
                .computeIfAbsent(order.symbol(), unused -> new LongArrayList())
                .addLong(order.requestId());
    }

    void clear() {
        requestIdsBySymbol.clear();
    }

    void onPartitionReplayed(Connection gateway, int partition) {
        for (long symbol : requestIdsBySymbol.keySet()) {
            gateway.append(new FixSymbolRouteEncoder()).symbol(symbol).partition(partition);
        }
    }

    /** The state machine ignores the busy report of an order that the replay has answered. */
    void onRouteConfirmed(long symbol) {
        LongArrayList requestIds = requestIdsBySymbol.remove(symbol);
        if (requestIds != null) {
            requestIds.forEachLong(requestId -> inputs.appendBusyReport(session, requestId, 0));
        }
    }
}
