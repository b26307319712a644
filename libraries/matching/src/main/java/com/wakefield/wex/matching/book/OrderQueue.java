package com.wakefield.wex.matching.book;

import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.List;

/**
 * The kinds of resting orders. A symbol has a {@link Book} record for each, with its own sides and levels, so the feeds
 * never meet an order that is not displayed. Market orders rest at price 0. Snapshots store the index.
 */
public enum OrderQueue {
    DISPLAYED,
    DAY_MARKET,
    OPEN_LIMIT,
    OPEN_MARKET,
    CLOSE_LIMIT,
    CLOSE_MARKET,
    HIDDEN,

    /** Each also has a slice among the displayed orders. A level's quantity omits those slices. */
    RESERVE;

    public static final List<OrderQueue> VALUES = List.of(values());

    /** Returns the queue of an order that rests with {@code timeInForce}, which is as on the wire. */
    public static OrderQueue select(short timeInForce, boolean isMarket) {
        if (timeInForce == TimeInForce.ON_OPEN.value()) {
            return isMarket ? OPEN_MARKET : OPEN_LIMIT;
        }
        if (timeInForce == TimeInForce.ON_CLOSE.value()) {
            return isMarket ? CLOSE_MARKET : CLOSE_LIMIT;
        }
        return isMarket ? DAY_MARKET : DISPLAYED;
    }

    @SuppressWarnings("EnumOrdinal")
    public int getIndex() {
        return ordinal();
    }

    /** Returns the queue of the limit orders with the same time in force. */
    public OrderQueue getLimitQueue() {
        return switch (this) {
            case DISPLAYED, DAY_MARKET -> DISPLAYED;
            case OPEN_LIMIT, OPEN_MARKET -> OPEN_LIMIT;
            case CLOSE_LIMIT, CLOSE_MARKET -> CLOSE_LIMIT;
            case HIDDEN, RESERVE -> this;
        };
    }

    /** Returns whether its orders trade continuously. */
    public boolean isDayLimit() {
        return this == DISPLAYED || this == HIDDEN || this == RESERVE;
    }

    public boolean isValidPrice(int price) {
        return this == getLimitQueue() ? Prices.isValid(price) : price == 0;
    }
}
