package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.gateway.reports.MemberOutput;
import com.wakefield.wex.gateway.routing.Directory;
import com.wakefield.wex.gateway.routing.MemberPolicy;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixPartitionMassCancelDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.timing.OrderLimits;
import org.agrona.collections.LongHashSet;

/** Turns one login's requests into journal inputs, and passes each to the route of its symbol's partition. */
public final class RequestRouter {
    private final EventLoop loop;
    private final Directory directory;
    private final MemberPolicy policy;
    private final MemberOutput output;
    private final SessionRoute[] routes;
    private final boolean readOnly;
    private final boolean isFix;
    private final SessionCredit credit;
    private final int session;
    private final int loginNumber;
    private final OrderInputEncoder inputEncoder;
    private final OrderInputDecoder input;
    private final AttributeDecoder attributes;

    /** The symbols of the cancels that waited for a partition's confirmation and then went to that partition. */
    private final LongHashSet resolvedSymbols = new LongHashSet(0);

    /** By partition, the highest ID of an enter or replace so far, whether it was forwarded or refused. */
    private final long[] highestSentOrderIds;

    private boolean hasUnresolvedCancels;
    private long highestOrderId;

    public RequestRouter(
            EventLoop loop,
            Directory directory,
            Account account,
            int loginNumber,
            MemberOutput output,
            SessionRoute[] routes,
            RequestCodecs codecs) {
        this.loop = loop;
        this.directory = directory;
        this.policy = directory.getPolicy(account.member());
        this.output = output;
        this.routes = routes;
        this.highestSentOrderIds = new long[routes.length];
        this.readOnly = !account.protocol().isTrading();
        this.isFix = account.protocol().isFix();
        this.credit = new SessionCredit(output::sendCredit);
        this.session = account.session();
        this.loginNumber = loginNumber;
        this.inputEncoder = codecs.inputEncoder();
        this.input = codecs.input();
        this.attributes = codecs.attributes();
    }

    /** Routes {@code message}, whose times are the bounds from its socket's {@code ArrivalEstimator}. */
    public void route(OrderRequestDecoder message, long socketArrivalNs, long queueStartNs) {
        long arrivalNs = Math.max(queueStartNs, startInput(message.queuedUs(), message.deadlineNs(), socketArrivalNs));
        if (!isFix && message.deadlineNs() != OrderLimits.NO_DEADLINE) {
            credit.onRequest(
                    loop.getRunningClock().measureSinceNs(arrivalNs),
                    loop.getNowNs() - input.deadlineNs(),
                    loop.getRunningClock().getNowNs());
        }
        RequestDecoder request = message.request();
        boolean takesOrderId = Requests.checkFormat(request, isFix).action() != Action.CANCEL;
        boolean hasValidAttributes = attributes.wrapRequest(message).isValidForOrder();
        Attributes validAttributes = hasValidAttributes ? attributes : Attributes.NONE;
        if (readOnly || (takesOrderId && request.orderId() <= 0)) {
            output.refuse(
                    request,
                    validAttributes,
                    0,
                    ReportType.REJECTED,
                    readOnly ? Reason.READ_ONLY_SESSION : Reason.INVALID_ORDER_ID);
            return;
        }
        // The partition answers even a known duplicate, so that the answer follows the reports of the first copy.
        boolean knownDuplicate = takesOrderId && request.orderId() <= highestOrderId;
        if (takesOrderId && !knownDuplicate) {
            highestOrderId = request.orderId();
        }
        inputEncoder.knownDuplicate(Booleans.encode(knownDuplicate)).firstLoginNumber(message.firstLoginNumber());
        Requests.copy(request, inputEncoder.request());
        validAttributes.setAsPayload(inputEncoder);
        int partition = findPartition(request.symbol());
        if (partition != Directory.UNKNOWN_SYMBOL && Requests.isCancel(request.action())) {
            submitCancel(partition, message, arrivalNs);
        } else if (partition != Directory.UNKNOWN_SYMBOL) {
            recordOrderId(partition, request);
            if (!hasValidAttributes) {
                routes[partition].refuseOrder(input, ReportType.REJECTED, Reason.INVALID_ATTRIBUTE);
            } else if (policy.admitOrder(loop.getNowNs())) {
                inputEncoder.highestSentOrderId(0);
                routes[partition].submit(input, arrivalNs);
            } else {
                routes[partition].refuseOrder(input, ReportType.REJECTED, Reason.RATE_LIMIT);
            }
        } else if (Requests.isForAllPartitions(request)) {
            for (int index = 0; index < routes.length; index++) {
                submitCancel(index, message, arrivalNs);
            }
        } else if (knownDuplicate && !isFix) {
            // A FIX shard repeats no ID, but can send a mass cancel after later requests.
            output.refuse(request, validAttributes, 0, ReportType.DUPLICATE, Reason.NONE);
        } else {
            routeUnknownSymbol(message, validAttributes, arrivalNs);
        }
    }

    public void routePartitionMassCancel(FixPartitionMassCancelDecoder message, long arrivalNs) {
        RequestDecoder request = Requests.checkFormat(message.request(), isFix);
        int partition = message.partition();
        if (readOnly || request.action() != Action.MASS_CANCEL || partition >= routes.length) {
            throw new ProtocolException("FixPartitionMassCancel needs a trading session, action MASS_CANCEL and a"
                    + " partition below " + routes.length + ", but has " + request.action() + " and " + partition);
        }
        if (Requests.isForAllPartitions(request) || findPartition(request.symbol()) == partition) {
            startInput(0, OrderLimits.NO_DEADLINE, arrivalNs);
            inputEncoder
                    .knownDuplicate(Booleans.encode(false))
                    .firstLoginNumber(message.firstLoginNumber())
                    .highestSentOrderId(highestSentOrderIds[partition]);
            Requests.copy(request, inputEncoder.request());
            Attributes.NONE.setAsPayload(inputEncoder);
            routes[partition].submit(input, arrivalNs);
        }
    }

    /** Call this just before {@code partition} is confirmed. It then is known which symbols that partition lists. */
    public void resolveCancels(int partition) {
        if (!hasUnresolvedCancels) {
            return;
        }
        boolean isLastPartition = countUnconfirmedRoutes() == 1;
        routes[partition].retainPendingInputs(request -> {
            if (Requests.isForAllPartitions(request)) {
                return true;
            }
            if (findPartition(request.symbol()) == partition) {
                resolvedSymbols.add(request.symbol());
                return true;
            }
            if (isLastPartition && !resolvedSymbols.contains(request.symbol())) {
                output.refuse(request, Attributes.NONE, 0, ReportType.REJECTED, Reason.UNKNOWN_SYMBOL);
            }
            return false;
        });
    }

    /**
     * Sets the input's login, its earlier wait and its deadline on this gateway's clock, and returns since when it has
     * waited here.
     */
    private long startInput(int earlierQueuedUs, long statedDeadlineNs, long socketArrivalNs) {
        long maxDelayNs = directory.getOrderLimits().getMaxDelayNs();
        inputEncoder.session(session).loginNumber(loginNumber).queuedUs(earlierQueuedUs);
        if (statedDeadlineNs == OrderLimits.NO_DEADLINE) {
            inputEncoder.deadlineNs(socketArrivalNs - MICROSECONDS.toNanos(earlierQueuedUs) + maxDelayNs);
            return socketArrivalNs;
        }
        long deadlineNs = Math.max(0, Math.min(statedDeadlineNs, loop.getNowNs() + maxDelayNs));
        inputEncoder.deadlineNs(deadlineNs);
        // The request was not in the socket before the arrival from which its deadline counts.
        return Math.max(socketArrivalNs, deadlineNs - maxDelayNs);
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

    /**
     * Any partition that has not confirmed the login may list the symbol, and hold an earlier copy or the target. So a
     * cancel waits for each of them, until {@link #resolveCancels}.
     */
    private void routeUnknownSymbol(OrderRequestDecoder message, Attributes validAttributes, long arrivalNs) {
        RequestDecoder request = message.request();
        boolean isCancel = Requests.isCancel(request.action());
        for (int index = 0; index < routes.length; index++) {
            if (!routes[index].isConfirmed() && isCancel) {
                hasUnresolvedCancels = true;
                submitCancel(index, message, arrivalNs);
            } else if (!routes[index].isConfirmed()) {
                recordOrderId(index, request);
            }
        }
        if (countUnconfirmedRoutes() == 0) {
            output.refuse(request, validAttributes, 0, ReportType.REJECTED, Reason.UNKNOWN_SYMBOL);
        } else if (!isCancel) {
            output.refuse(request, validAttributes, 0, ReportType.UNAVAILABLE, Reason.UNKNOWN_SYMBOL);
        }
    }

    private void recordOrderId(int partition, RequestDecoder order) {
        highestSentOrderIds[partition] = Math.max(highestSentOrderIds[partition], order.orderId());
    }

    /** The cancel uses up the IDs of the orders before it, so that none takes effect if its refusal is lost. */
    private void submitCancel(int partition, OrderRequestDecoder message, long arrivalNs) {
        inputEncoder.highestSentOrderId(Math.max(message.highestSentOrderId(), highestSentOrderIds[partition]));
        routes[partition].submit(input, arrivalNs);
    }

    private int countUnconfirmedRoutes() {
        int count = 0;
        for (SessionRoute route : routes) {
            count += route.isConfirmed() ? 0 : 1;
        }
        return count;
    }
}
