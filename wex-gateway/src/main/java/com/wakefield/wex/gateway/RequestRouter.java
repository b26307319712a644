package com.wakefield.wex.gateway;

import com.wakefield.wex.config.Account;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.EventLoop;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns one login's requests into journal inputs, and passes each to the route of its symbol's partition. */
final class RequestRouter {
    private final EventLoop loop;
    private final Directory directory;
    private final MemberPolicy policy;
    private final MemberOutput output;
    private final SessionRoute[] routes;
    private final boolean readOnly;
    private final OrderInputEncoder inputEncoder = new OrderInputEncoder();
    private final UnsafeBuffer input = Frame.allocate(inputEncoder);
    private long highestOrderId;

    RequestRouter(
            EventLoop loop,
            Directory directory,
            Account account,
            int loginNumber,
            MemberOutput output,
            SessionRoute[] routes) {
        this.loop = loop;
        this.directory = directory;
        this.policy = directory.getPolicy(account.member());
        this.output = output;
        this.routes = routes;
        this.readOnly = !account.protocol().isTrading();
        inputEncoder.session(account.session()).loginNumber(loginNumber);
    }

    void route(OrderRequestDecoder message) {
        RequestDecoder request = message.request();
        boolean takesOrderId = Requests.checkFormat(request).action() != Action.CANCEL;
        if (readOnly || (takesOrderId && request.orderId() <= 0)) {
            output.refuse(
                    request, 0, ReportType.REJECTED, readOnly ? Reason.READ_ONLY_SESSION : Reason.INVALID_ORDER_ID);
            return;
        }
        // The partition answers even a known duplicate, so that the answer follows the reports of the first copy.
        boolean knownDuplicate = takesOrderId && request.orderId() <= highestOrderId;
        if (takesOrderId && !knownDuplicate) {
            highestOrderId = request.orderId();
        }
        inputEncoder
                .knownDuplicate(Booleans.encode(knownDuplicate))
                .highestSentOrderId(message.highestSentOrderId())
                .firstLoginNumber(message.firstLoginNumber());
        Requests.copy(request, inputEncoder.request());
        int partition = findPartition(request.symbol());
        if (partition != Directory.UNKNOWN_SYMBOL) {
            if (Requests.isCancel(request.action()) || policy.admitOrder(loop.getNowNs())) {
                routes[partition].submit(input);
            } else {
                routes[partition].refuseOrder(request, knownDuplicate, ReportType.REJECTED, Reason.RATE_LIMIT);
            }
        } else if (Requests.isForAllPartitions(request)) {
            for (SessionRoute route : routes) {
                route.submit(input);
            }
        } else if (knownDuplicate) {
            output.refuse(request, 0, ReportType.DUPLICATE, Reason.NONE);
        } else {
            routeUnknownSymbol(request);
        }
    }

    /** The directory lacks a symbol that was listed while this gateway was unreachable, until its next poll. */
    private int findPartition(long symbol) {
        int partition = directory.findPartition(symbol);
        for (int index = 0; partition == Directory.UNKNOWN_SYMBOL && index < routes.length; index++) {
            if (routes[index].hasSymbol(symbol)) {
                partition = index;
            }
        }
        return partition;
    }

    /** A partition that has not confirmed the login may list the symbol, and hold an earlier copy or the target. */
    private void routeUnknownSymbol(RequestDecoder request) {
        for (SessionRoute route : routes) {
            if (!route.isConfirmed()) {
                if (Requests.isCancel(request.action())) {
                    route.submit(input);
                } else {
                    output.refuse(request, 0, ReportType.UNAVAILABLE, Reason.UNKNOWN_SYMBOL);
                }
                return;
            }
        }
        output.refuse(request, 0, ReportType.REJECTED, Reason.UNKNOWN_SYMBOL);
    }
}
