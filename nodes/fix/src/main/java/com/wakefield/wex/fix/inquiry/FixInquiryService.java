package com.wakefield.wex.fix.inquiry;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.admin.inquiry.TradingDays;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.search.OutputSearcher;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;

/** Answers operators' questions about a FIX session's orders. Only a primary does. */
public final class FixInquiryService {
    public static final Operation<OrderIds, ClOrdIdList> READ_CL_ORD_IDS =
            new Operation<>("read-cl-ord-ids", OrderIds.class, ClOrdIdList.class);

    /** Unlike the others, any node answers this, from the entries that it has applied. */
    public static final Operation<Empty, HighestSession> READ_HIGHEST_SESSION =
            new Operation<>("read-highest-fix-session", Empty.class, HighestSession.class);

    /** Bounds the time that one request takes from the event loop. */
    public static final int MAX_ORDER_COUNT = 1_024;

    /** {@code session} is 0 if the journal has none. */
    public record HighestSession(int session) {}

    /** Names open orders. */
    public record OrderIds(int tradingDay, int session, List<Long> firstOrderIds) {}

    /** The latest ClOrdID of each order, or an empty string if it is unknown. */
    public record ClOrdIdList(List<String> clOrdIds) {}

    private final Replica<FixState> replica;
    private final OutputSearcher searcher;

    public FixInquiryService(EventLoop loop, Replica<FixState> replica) {
        this.replica = replica;
        this.searcher = new OutputSearcher(loop, replica.getOutputLog());
    }

    public void registerOperations(OperationRegistry registry) {
        registry.register(
                READ_HIGHEST_SESSION,
                (operator, request) ->
                        new HighestSession(replica.getStateMachine().getHighestSession()));
        registry.register(READ_CL_ORD_IDS, (operator, request) -> {
            if (request.firstOrderIds().size() > MAX_ORDER_COUNT) {
                throw new OperationException("firstOrderIds has more than " + MAX_ORDER_COUNT + " elements");
            }
            FixState state = getPrimaryState();
            TradingDays.requireSameDay(state.getDay().tradingDay(), request.tradingDay());
            return new ClOrdIdList(MessageSearch.findClOrdIds(state, request.session(), request.firstOrderIds()));
        });
        registry.registerAsync(OrderQuery.SEARCH, (operator, query) -> {
            FixState state = getPrimaryState();
            query.requireValid(state.getDay().tradingDay());
            return searcher.submit(MessageSearch.prepareSearch(state, query));
        });
    }

    private FixState getPrimaryState() {
        if (replica.getServingRole() != ReplicaRole.PRIMARY) {
            throw new OperationException("not the primary");
        }
        return replica.getStateMachine();
    }
}
