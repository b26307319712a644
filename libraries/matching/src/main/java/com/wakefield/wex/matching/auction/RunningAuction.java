package com.wakefield.wex.matching.auction;

import com.wakefield.wex.matching.DeferredCancels;
import com.wakefield.wex.protocol.auction.AuctionType;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The one auction of a partition that has been sequenced but not wholly reported. No other input changes its symbol's
 * orders, so these fields determine the remaining fills.
 */
public final class RunningAuction {
    /** Differs from every listing index, and from that of an unlisted symbol. */
    public static final int NO_AUCTION = Integer.MIN_VALUE;

    public final DeferredCancels deferredCancels = new DeferredCancels();
    public int listingIndex = NO_AUCTION;

    AuctionType type = AuctionType.NONE;
    Phase phase = Phase.PRICING;

    // The terms and the progress of the pricing.
    int reference;
    long collarWidth;
    long readLevelCount;

    /** The newest when the auction was sequenced. */
    long lastExchangeOrderId;

    // Its result.
    int price;
    long quantity;
    long remainingQuantity;

    enum Phase {
        PRICING,
        TRADING,

        /** The auction has been extended, so only the deferred cancels remain. */
        EXTENDED
    }

    public boolean exists() {
        return listingIndex != NO_AUCTION;
    }

    void start(int newListingIndex, AuctionType newType, int newReference, long newCollarWidth) {
        listingIndex = newListingIndex;
        type = newType;
        phase = Phase.PRICING;
        reference = newReference;
        collarWidth = newCollarWidth;
        readLevelCount = 0;
        setResult(0, 0);
    }

    void setResult(int newPrice, long newQuantity) {
        price = newPrice;
        quantity = newQuantity;
        remainingQuantity = newQuantity;
    }

    public void write(DataOutput output) throws IOException {
        output.writeInt(listingIndex);
        if (exists()) {
            output.writeByte(type.getCode());
            output.writeBoolean(phase == Phase.PRICING);
            output.writeBoolean(phase == Phase.EXTENDED);
            output.writeInt(reference);
            output.writeLong(collarWidth);
            output.writeLong(readLevelCount);
            output.writeLong(lastExchangeOrderId);
            output.writeInt(price);
            output.writeLong(quantity);
            output.writeLong(remainingQuantity);
            deferredCancels.write(output);
        }
    }

    public void read(DataInput input) throws IOException {
        listingIndex = input.readInt();
        if (exists()) {
            type = AuctionType.fromCode(input.readByte());
            phase = input.readBoolean() ? Phase.PRICING : Phase.TRADING;
            phase = input.readBoolean() ? Phase.EXTENDED : phase;
            reference = input.readInt();
            collarWidth = input.readLong();
            readLevelCount = input.readLong();
            lastExchangeOrderId = input.readLong();
            price = input.readInt();
            quantity = input.readLong();
            remainingQuantity = input.readLong();
            deferredCancels.read(input);
        }
    }
}
