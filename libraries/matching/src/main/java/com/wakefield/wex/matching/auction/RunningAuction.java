package com.wakefield.wex.matching.auction;

import com.wakefield.wex.matching.DeferredCancels;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.snapshot.SnapshotCodec;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.control.PartitionRules;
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

    // The progress of the screening.
    int screeningCount;
    int passedOrderCount;
    boolean needsRepricing;

    /** See {@link PartitionRules#hasVersion5Auctions}. An auction ends under the rules under which it was sequenced. */
    boolean hasRulesVersion5;

    /** The ordinal that its first trade has among the symbol's, or 0 without {@link #hasRulesVersion5}. */
    long firstTradeNumber;

    enum Phase {
        REMOVING_COVERED_ORDERS,
        PRICING,
        SCREENING,
        TRADING,

        /** The auction has been extended, so only the deferred cancels remain. */
        EXTENDED
    }

    public boolean exists() {
        return listingIndex != NO_AUCTION;
    }

    void start(OrderBook book, int newReference, long newCollarWidth, PartitionRules rules) {
        listingIndex = book.getListingIndex();
        type = book.pendingAuction.type;
        hasRulesVersion5 = rules.hasVersion5Auctions();
        phase = hasRulesVersion5 ? Phase.REMOVING_COVERED_ORDERS : Phase.PRICING;
        firstTradeNumber = hasRulesVersion5 ? book.getHighestTradeNumber() + 1 : 0;
        reference = newReference;
        collarWidth = newCollarWidth;
        readLevelCount = 0;
        screeningCount = 0;
        passedOrderCount = 0;
        needsRepricing = false;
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
            output.writeUTF(phase.name());
            output.writeBoolean(hasRulesVersion5);
            output.writeLong(firstTradeNumber);
            output.writeByte(screeningCount);
            output.writeInt(passedOrderCount);
            output.writeBoolean(needsRepricing);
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

    public void read(DataInput input, int formatVersion) throws IOException {
        listingIndex = input.readInt();
        if (exists()) {
            type = AuctionType.fromCode(input.readByte());
            if (formatVersion >= SnapshotCodec.RULES_5_FORMAT_VERSION) {
                phase = SnapshotCodec.readEnum(input, Phase.class);
                hasRulesVersion5 = input.readBoolean();
                firstTradeNumber = input.readLong();
                screeningCount = input.readByte();
                passedOrderCount = input.readInt();
                needsRepricing = input.readBoolean();
            } else {
                phase = input.readBoolean() ? Phase.PRICING : Phase.TRADING;
                phase = input.readBoolean() ? Phase.EXTENDED : phase;
            }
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
