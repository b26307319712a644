package com.wakefield.wex.matching.trade;

import com.wakefield.wex.matching.BookEventPublisher;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.auction.AuctionType;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.collections.LongArrayList;

/**
 * The day's auctions that have traded. ITCH shows each as one cross trade under its last match ID, so the break of one
 * of its trades breaks that cross and publishes it again with the remaining shares.
 */
public final class CrossLog {
    private static final int TYPE_OFFSET = 1;
    private static final int MATCH_ID_OFFSET = 2;
    private static final int QUANTITY_OFFSET = 3;
    private static final int ENTRY_LENGTH = 4;

    /** Each entry starts with its listing index. */
    private final LongArrayList entries = new LongArrayList();

    public void addCross(OrderBook book, AuctionType type, long quantity, long lastMatchId) {
        entries.addLong(book.getListingIndex());
        entries.addLong(type.getCode());
        entries.addLong(lastMatchId);
        entries.addLong(quantity);
    }

    /** Returns whether no shares of the trade's auction remain. */
    boolean removeShares(OrderBook book, long matchId, int quantity, int price, BookEventPublisher bookEvents) {
        for (int start = 0; start < entries.size(); start += ENTRY_LENGTH) {
            long lastMatchId = entries.getLong(start + MATCH_ID_OFFSET);
            if (entries.getLong(start) == book.getListingIndex() && lastMatchId >= matchId) {
                long remainingQuantity = entries.getLong(start + QUANTITY_OFFSET) - quantity;
                entries.setLong(start + QUANTITY_OFFSET, remainingQuantity);
                bookEvents.publishBreak(book, lastMatchId);
                if (remainingQuantity > 0) {
                    AuctionType type = AuctionType.fromCode(entries.getLong(start + TYPE_OFFSET));
                    bookEvents.publishAuction(book, type, price, remainingQuantity, lastMatchId);
                }
                return remainingQuantity == 0;
            }
        }
        return false;
    }

    public void write(DataOutput output) throws IOException {
        output.writeInt(entries.size());
        for (long value : entries.toLongArray()) {
            output.writeLong(value);
        }
    }

    public void read(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            entries.addLong(input.readLong());
        }
    }
}
