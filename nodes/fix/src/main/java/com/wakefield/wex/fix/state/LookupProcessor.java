package com.wakefield.wex.fix.state;

import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.fix.message.RequestParser;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.orders.UsedClOrdIds;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixAliasInputDecoder;
import com.wakefield.wex.protocol.codec.FixLookupInputDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Defers inputs until the primary has journaled the result of a {@link RefusedClOrdIdSearch}, and then applies them.
 */
final class LookupProcessor {
    /** Bounds the work of one input. Each deferred input gets a result of its own. */
    private static final int MAX_INPUTS_PER_RESULT = 100;

    private static final int MAX_INPUTS_PER_RESULT_BEFORE_V6 = 1_000;

    private final FixState state;
    private final RequestProcessor requests;
    private final FixRequestInputDecoder requestInput = new FixRequestInputDecoder();
    private final FixAliasInputDecoder aliasInput = new FixAliasInputDecoder();

    LookupProcessor(FixState state, RequestProcessor requests) {
        this.state = state;
        this.requests = requests;
    }

    /** Returns false if {@code input}, a FixRequestInput or a FixAliasInput, can be applied at once. */
    boolean tryDefer(SessionState session, Frame input) {
        if (session.deferredInputs.size() == 0 && !needsLookup(session, input)) {
            return false;
        }
        UnsafeBuffer copy = session.deferredInputs.add(input);
        // Its wait is not measured, and may exceed the limit.
        if (input.getType() == FixRequestInputDecoder.TEMPLATE_ID
                && RequestParser.isOrder((char) input.decode(requestInput).msgType())
                && requestInput.refusalReason() == 0) {
            new FixRequestInputEncoder().wrap(copy, Frame.HEADER_LENGTH).refusalReason(FixReason.BUSY.getCode());
        }
        state.getListener().onDeferredInput(session);
        return true;
    }

    void onLookup(SessionState session, FixLookupInputDecoder result) {
        DeferredInputs inputs = session.deferredInputs;
        if (inputs.size() == 0
                || result.inputNumber() != inputs.getOldestNumber()
                || result.blockCount() != session.refusedClOrdIds.getBlockCount()) {
            return;
        }
        Order order = session.getOwnOrders().findByFirstOrderId(result.firstOrderId());
        Frame oldest = inputs.getOldest();
        int targetOffset = DeferredInputs.getTargetOffset(oldest);
        if (order != null && needsLookup(session, oldest)) {
            requests.addRefusedClOrdId(session, oldest.getBuffer(), targetOffset, order);
        } else if (UsedClOrdIds.isDigest(result.firstOrderId()) && needsLookup(session, oldest)) {
            requests.addRefusedClOrdId(session, oldest.getBuffer(), targetOffset, result.firstOrderId());
        }
        long endNumber = inputs.getOldestNumber()
                + (requests.isBeforeV6() ? MAX_INPUTS_PER_RESULT_BEFORE_V6 : MAX_INPUTS_PER_RESULT);
        do {
            Frame input = inputs.removeOldest();
            if (input.getType() == FixAliasInputDecoder.TEMPLATE_ID) {
                requests.onAlias(session, input.decode(aliasInput));
            } else {
                requests.onRequest(session, input.decode(requestInput));
            }
        } while (inputs.size() > 0
                && inputs.getOldestNumber() < endNumber
                && !needsLookup(session, inputs.getOldest()));
    }

    private boolean needsLookup(SessionState session, Frame input) {
        if (session.refusedClOrdIds.getBlockCount() == 0) {
            return false;
        }
        int offset = DeferredInputs.getTargetOffset(input);
        long orderId = input.getType() == FixRequestInputDecoder.TEMPLATE_ID
                ? input.decode(requestInput).targetOrderId()
                : 0;
        return input.getBuffer().getByte(offset) != 0
                && !session.usedClOrdIds
                        .select(input.getBuffer(), offset, state.getFormat())
                        .isUsed()
                && session.refusedClOrdIds.findFirstOrderId(input.getBuffer(), offset) == 0
                && session.getOwnOrders().findByOrderId(orderId) == null;
    }
}
