package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.OperatorCancelInputDecoder;
import com.wakefield.wex.protocol.codec.Reason;

/** Applies an operator's cancel. It has no effect if the orders that it names are not open in this partition. */
final class OperatorCanceler {
    private final MarketState state;
    private final Matcher matcher;
    private final MassCanceler massCanceler;

    OperatorCanceler(MarketState state, Matcher matcher, MassCanceler massCanceler) {
        this.state = state;
        this.matcher = matcher;
        this.massCanceler = massCanceler;
    }

    void applyCancel(OperatorCancelInputDecoder input) {
        OrderBook book = state.findBook(input.symbol());
        if (input.session() == 0 && (book != null || input.symbol() == Symbols.ALL)) {
            massCanceler.cancelOpenOrders(
                    state.getSessions().stream()
                            .filter(session -> session.memberId == input.memberId())
                            .toList(),
                    book,
                    Reason.OPERATOR_CANCEL);
        } else if (book != null) {
            if (book.isAuctionRunning()) {
                state.auctions.running.deferredCancels.addOperatorCancel(input.session(), input.firstOrderId());
            } else {
                matcher.cancelForOperator(book, input.session(), input.firstOrderId());
            }
        }
    }
}
