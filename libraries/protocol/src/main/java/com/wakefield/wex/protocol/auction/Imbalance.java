package com.wakefield.wex.protocol.auction;

import com.wakefield.wex.protocol.Prices;

/** What a symbol's next auction would do with its present orders. Instances are mutable and reused. */
public final class Imbalance {
    private AuctionType type = AuctionType.NONE;
    private int price;
    private long pairedQuantity;
    private long surplus;

    /** Returns {@link AuctionType#NONE} if the symbol neither collects orders nor has on-close orders. */
    public AuctionType getType() {
        return type;
    }

    /** Returns the indicative price, or 0 if no shares would trade. */
    public int getPrice() {
        return price;
    }

    /** Returns the shares that would trade. */
    public long getPairedQuantity() {
        return pairedQuantity;
    }

    /** Returns the shares bid less those offered at the indicative price, or without one at the reference. */
    public long getSurplus() {
        return surplus;
    }

    public void set(AuctionType type, int price, long pairedQuantity, long surplus) {
        this.type = type;
        this.price = price;
        this.pairedQuantity = pairedQuantity;
        this.surplus = surplus;
    }

    public void copyFrom(Imbalance source) {
        set(source.type, source.price, source.pairedQuantity, source.surplus);
    }

    public void clear() {
        set(AuctionType.NONE, 0, 0, 0);
    }

    @Override
    public String toString() {
        return type + " " + pairedQuantity + "@" + Prices.format(price) + " surplus " + surplus;
    }
}
