package com.wakefield.wex.matching;

import com.wakefield.wex.matching.auction.AuctionRunner;
import com.wakefield.wex.matching.book.BookTable;
import com.wakefield.wex.matching.book.OrderIndex;
import com.wakefield.wex.matching.prefetch.RequestPrefetcher;
import com.wakefield.wex.matching.sweep.SweepMeter;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.packing.OrderUnpacker;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/** Collects consecutive requests, so that their memory is prefetched together, and then applies them in order. */
public final class RequestQueue {
    /** Enough to overlap cache misses, and few enough for the prefetched lines to stay in the first-level cache. */
    public static final int CAPACITY = 64;

    private final Request[] requests = new Request[CAPACITY];
    private final OrderInputDecoder orderInput = new OrderInputDecoder();
    private final OrderInputEncoder paddedEncoder = new OrderInputEncoder();
    private final UnsafeBuffer paddedInput = Requests.allocateInput(paddedEncoder);
    private final AttributeDecoder attributes = new AttributeDecoder();
    private final OrderUnpacker unpacker = new OrderUnpacker();
    private final MarketState state;
    private final Matcher matcher;
    private final MassCanceler massCanceler;
    private final AuctionRunner auctions;
    private final SweepMeter sweepMeter;
    private final ReportWriter reports;
    private final RequestPrefetcher prefetcher;
    private int requestCount;

    public RequestQueue(
            MarketState state,
            Matcher matcher,
            MassCanceler massCanceler,
            AuctionRunner auctions,
            SweepMeter sweepMeter,
            ReportWriter reports) {
        this.state = state;
        this.matcher = matcher;
        this.massCanceler = massCanceler;
        this.auctions = auctions;
        this.sweepMeter = sweepMeter;
        this.reports = reports;
        prefetcher = new RequestPrefetcher(state);
        Arrays.setAll(requests, index -> new Request());
    }

    /** Adds an {@code OrderInput} of any version. The fields that it lacks are 0. */
    void add(Frame input) {
        int blockLength = input.decode(orderInput).limit() - orderInput.offset();
        if (!attributes.wrap(orderInput).isValidForOrder()) {
            throw new ProtocolException("OrderInput of session " + orderInput.session() + " has invalid attributes");
        }
        paddedInput.setMemory(
                Frame.HEADER_LENGTH + blockLength, OrderInputDecoder.BLOCK_LENGTH - blockLength, (byte) 0);
        paddedInput.putBytes(0, input.getBuffer(), input.getOffset(), Frame.HEADER_LENGTH + blockLength);
        attributes.setAsPayload(paddedEncoder);
        requests[requestCount].decode(paddedInput);
        countRequest();
    }

    /** Adds each order of a {@code PackedOrdersInput}. */
    void addPacked(Frame input) {
        unpacker.wrap(input);
        while (unpacker.hasNextOrder()) {
            unpacker.readFields();
            requests[requestCount].copyFrom(unpacker);
            countRequest();
        }
    }

    void flush() {
        if (requestCount > 0) {
            // Growing the index only here keeps the buckets of the requests valid.
            state.orderIndex.reserveCapacity(state.orderIndex.getOrderCount() + CAPACITY);
            resolveRequests();
            prefetcher.prefetchRequests(requests, requestCount);
            applyRequests();
            requestCount = 0;
        }
        reports.flush();
    }

    private void countRequest() {
        if (++requestCount == CAPACITY) {
            flush();
        }
    }

    /** In a loop of their own, many lookups overlap. In applyRequest, they would follow a mispredicted branch. */
    private void resolveRequests() {
        BookTable bookTable = state.bookTable;
        OrderIndex orderIndex = state.orderIndex;
        for (int index = 0; index < requestCount; index++) {
            Request request = requests[index];
            request.listingIndex =
                    request.isExpiredOrder() ? BookTable.NOT_LISTED : bookTable.findCandidateIndex(request.symbol);
            request.bucket = orderIndex.getBucket(request.session, request.getIndexedOrderId());
        }
    }

    private void applyRequests() {
        for (int index = 0; index < requestCount; index++) {
            applyRequest(requests[index]);
        }
    }

    private void applyRequest(Request request) {
        Session session = state.findSession(request.session);
        if (session == null || !session.isCurrentLogin(request.loginNumber)) {
            return;
        }
        request.listingIndex = state.bookTable.verifyCandidateIndex(request.symbol, request.listingIndex);
        reports.beginAnswer(request.requestId, request.queuedUs);
        if (request.action == Request.CANCEL) {
            applyCancel(session, request);
        } else if (request.action == Request.MASS_CANCEL) {
            applyMassCancel(session, request);
        } else {
            applyOrder(session, request);
        }
    }

    private void applyCancel(Session session, Request request) {
        boolean isDuplicate = request.orderId != 0 && request.orderId <= session.highestOrderId;
        session.raiseMark(request.highestSentOrderId);
        if (isDuplicate) {
            reports.reportRefused(session, request, ReportType.DUPLICATE, Reason.NONE);
        } else if (!request.isListed()) {
            reports.reportRefused(session, request, ReportType.REJECTED, Reason.UNKNOWN_SYMBOL);
        } else if (isAuctionRunning(request)) {
            deferCancel(request);
        } else {
            matcher.cancelOrder(session, request);
        }
    }

    private void deferCancel(Request request) {
        state.auctions.running.deferredCancels.add(request);
        reports.beginAnswer(0, 0);
        auctions.continueForWaitingRequest(AuctionRules.ACTIONS_PER_DEFERRED_CANCEL);
    }

    private void applyMassCancel(Session session, Request request) {
        // With its first login number, a mass cancel covers the same orders whenever it arrives.
        boolean isDuplicate = request.firstLoginNumber == 0 && !hasNewOrderId(session, request);
        session.raiseMark(request.highestSentOrderId);
        if (isDuplicate) {
            reports.reportRefused(session, request, ReportType.DUPLICATE, Reason.NONE);
            return;
        }
        session.raiseMark(request.orderId);
        if (request.isListed() || request.symbol == Symbols.ALL) {
            massCanceler.startMassCancel(session, request);
            if (OrderFlags.coversAllSessions(request.flags)
                    && state.rules.hasMemberCancels()
                    && (!state.rules.runsMemberCancelsOnce() || session.memberCancels.tryAdd(request))) {
                massCanceler.cancelOtherSessions(session, state.findBook(request.symbol));
            }
        } else {
            reports.reportRefused(session, request, ReportType.REJECTED, Reason.UNKNOWN_SYMBOL);
        }
    }

    private void applyOrder(Session session, Request request) {
        if (!hasNewOrderId(session, request)) {
            reports.reportRefused(session, request, ReportType.DUPLICATE, Reason.NONE);
            return;
        }
        session.highestOrderId = request.orderId;
        if (request.isExpired || request.orderId <= session.highestRefusedOrderId || isAuctionRunning(request)) {
            reports.reportRefused(session, request, ReportType.BUSY, Reason.NONE);
        } else if (!request.isListed()) {
            reports.reportRefused(session, request, ReportType.REJECTED, Reason.UNKNOWN_SYMBOL);
        } else if (request.action == Request.ENTER) {
            matcher.enterOrder(session, request);
        } else if (request.action == Request.REPLACE) {
            matcher.replaceOrder(session, request);
        } else {
            throw new ProtocolException("undefined action " + request.action);
        }
        sweepMeter.chargeSession(session);
    }

    private boolean isAuctionRunning(Request request) {
        return request.listingIndex == state.auctions.running.listingIndex;
    }

    private static boolean hasNewOrderId(Session session, Request request) {
        return request.orderId > session.highestOrderId && !request.isKnownDuplicate;
    }
}
