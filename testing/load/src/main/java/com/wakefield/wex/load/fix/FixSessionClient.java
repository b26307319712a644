package com.wakefield.wex.load.fix;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.load.client.SessionClient;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * A FIX session that takes native requests and delivers native reports, so that one generator serves both protocols.
 */
public final class FixSessionClient implements SessionClient {
    private final FixSessionListener listener;
    private final FixInitiator initiator;
    private final ReportParser parser;

    /** By an open order's first ID, the ID of the request that entered it, negated for a sell order. */
    private final Long2LongHashMap openOrders = new Long2LongHashMap(0);

    private final long baseId;
    private long nextRequestId;
    private long highestOrderId;
    private int unansweredCount;

    /** Logs on with a sequence reset, at the first of {@code gateways} that answers. */
    public FixSessionClient(EventLoop loop, List<Endpoint> gateways, Account account, FixSessionListener listener) {
        this.listener = listener;
        parser = new ReportParser(account.session());
        baseId = ClOrdIdFormat.getBaseId(loop.getClock().getWallClockNs());
        nextRequestId = baseId + 1;
        highestOrderId = baseId;
        initiator = new FixInitiator(loop, gateways, account.credentials(), listener, this::onOrderMessage);
    }

    @Override
    public boolean isLoggedIn() {
        return initiator.isSynchronized();
    }

    @Override
    public long getNextRequestId() {
        return nextRequestId;
    }

    @Override
    public long getHighestOrderId() {
        return highestOrderId;
    }

    @Override
    public int getUnansweredCount() {
        return unansweredCount;
    }

    @Override
    public void sendRequest(RequestDecoder request, Attributes attributes) {
        if (!attributes.isEmpty()) {
            throw new IllegalArgumentException("the generator sends attributes only on native sessions");
        }
        long order;
        if (request.action() == Action.ENTER) {
            order = request.side() == Side.BUY ? nextRequestId : -nextRequestId;
            openOrders.put(request.orderId(), order);
        } else {
            order = openOrders.get(request.firstOrderId());
        }
        initiator.getOutput().sendRequest(request, order < 0 ? Side.SELL : Side.BUY, Math.abs(order));
        highestOrderId = Math.max(highestOrderId, request.orderId());
        nextRequestId++;
        unansweredCount++;
    }

    @Override
    public void close() {
        initiator.close();
    }

    private void onOrderMessage(char msgType, Fields fields) {
        ReportDecoder report = parser.parseMessage(msgType, fields);
        if (report == null) {
            return;
        }
        if (report.requestId() > baseId && report.requestId() < nextRequestId) {
            unansweredCount--;
            initiator.getOutput().onAnswer(report.requestId());
        }
        boolean isEventOrRefusedEnter = report.reportSequence() != 0 || report.orderId() == report.firstOrderId();
        if (isEventOrRefusedEnter && report.leavesQuantity() == 0) {
            openOrders.remove(report.firstOrderId());
        }
        listener.onReport(report);
    }
}
