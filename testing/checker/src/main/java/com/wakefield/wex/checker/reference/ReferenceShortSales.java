package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Side;
import java.util.HashSet;
import java.util.Set;

/** Rule 201 in one symbol of the reference book. */
final class ReferenceShortSales {
    private final ReferenceBook book;
    private final Set<Long> triggeringMatchIds = new HashSet<>();
    private boolean isEnabled;

    /** Whether it is restricted for a reason that no break removes. */
    private boolean staysRestricted;

    ReferenceShortSales(ReferenceBook book) {
        this.book = book;
    }

    boolean isRestricted() {
        return staysRestricted || !triggeringMatchIds.isEmpty();
    }

    /** {@code price} is 0 for a market order. */
    boolean allowsOrder(Attributes attributes, int price) {
        return !isRestricted() || attributes.getShortSale() != ShortSale.SHORT || price > book.getBestPrice(Side.BUY);
    }

    void setEnabled(boolean enabled) {
        isEnabled = enabled;
        if (!enabled) {
            liftRestriction();
        }
    }

    void liftRestriction() {
        if (isRestricted()) {
            staysRestricted = false;
            triggeringMatchIds.clear();
            book.recordEvent();
        }
    }

    void continueFromPreviousDay() {
        if (isEnabled && !isRestricted()) {
            book.recordEvent();
        }
        staysRestricted = isEnabled;
    }

    void onReferencePrice() {
        staysRestricted = isRestricted();
    }

    void onTrade(long matchId, int price) {
        if (isEnabled && price * 10L <= book.trades.getReferencePrice() * 9L) {
            triggeringMatchIds.add(matchId);
        }
    }

    void onBreak(long matchId) {
        triggeringMatchIds.remove(matchId);
    }
}
