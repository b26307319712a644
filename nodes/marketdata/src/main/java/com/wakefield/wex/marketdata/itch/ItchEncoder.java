package com.wakefield.wex.marketdata.itch;

import static com.wakefield.wex.protocol.MarketRules.MAX_SYMBOLS_PER_PARTITION;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.Side;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Encodes TotalView-ITCH 5.0 messages, each in a sequenced packet. */
final class ItchEncoder {
    static final int ADD_LENGTH = 36;

    private static final int SYSTEM_EVENT_LENGTH = 12;
    private static final int DIRECTORY_LENGTH = 39;
    private static final int TRADING_ACTION_LENGTH = 25;

    private static final int EXECUTED_LENGTH = 31;
    private static final int EXECUTED_WITH_PRICE_LENGTH = 36;
    private static final int CROSS_TRADE_LENGTH = 40;
    private static final int BROKEN_TRADE_LENGTH = 19;
    private static final int BANDS_LENGTH = 35;
    private static final int TRADE_LENGTH = 44;
    private static final int SHORT_SALE_LENGTH = 20;
    private static final int IMBALANCE_LENGTH = 50;
    private static final int REASON_LENGTH = 4;
    private static final int CANCEL_LENGTH = 23;
    private static final int DELETE_LENGTH = 19;
    private static final int REPLACE_LENGTH = 35;
    private static final int SYSTEM_EVENT_CODE_COUNT = 6;
    private static final long EIGHT_SPACES = 0x2020_2020_2020_2020L;

    private final List<OrderBook> books;
    private final PacketSink sink;

    /** By listing index, in their wire form. */
    private final LongArrayList paddedSymbols = new LongArrayList();

    private long timeOfDayNs;

    /** {@code books} is a live view of the matcher's books. */
    ItchEncoder(List<OrderBook> books, PacketSink sink) {
        this.books = books;
        this.sink = sink;
    }

    /** Returns a bound on the packets of the day's system events, and of the messages that describe each symbol. */
    static int getMaxSummaryLength(int symbolCount) {
        return SYSTEM_EVENT_CODE_COUNT * (SoupPackets.HEADER_LENGTH + SYSTEM_EVENT_LENGTH)
                + symbolCount
                        * (4 * SoupPackets.HEADER_LENGTH
                                + DIRECTORY_LENGTH
                                + TRADING_ACTION_LENGTH
                                + BANDS_LENGTH
                                + SHORT_SALE_LENGTH);
    }

    /** Sets the timestamp of the following messages. */
    void setTimeOfDayNs(long timeOfDayNs) {
        this.timeOfDayNs = timeOfDayNs;
    }

    long getTimeOfDayNs() {
        return timeOfDayNs;
    }

    /** Writes a message for each character of {@code eventCodes}. */
    void writeSystemEvents(String eventCodes) {
        for (byte eventCode : eventCodes.getBytes(US_ASCII)) {
            startMessage('S', SYSTEM_EVENT_LENGTH, 0).put(eventCode);
        }
    }

    /** Without {@code symbol}, the IPO flag and the LULD tier are blank. */
    void writeDirectory(OrderBook book, int roundLotSize, Announcements.@Nullable SymbolState symbol) {
        String flags = "  ";
        if (symbol != null) {
            flags = (symbol.isNewIssue() ? "Y" : "N") + (symbol.luldTier() == 0 ? " " : symbol.luldTier());
        }
        putSymbol(startMessage('R', DIRECTORY_LENGTH, getLocate(book.getListingIndex())), book.getListingIndex())
                .put(" N".getBytes(US_ASCII)) // no market category, normal financial status
                .putInt(roundLotSize)
                .put("NCZ P ".getBytes(US_ASCII)) // odd lots allowed, common stock, no subtype, live, no threshold flag
                .put(flags.getBytes(US_ASCII))
                .put((byte) ' ') // no ETP flag
                .putInt(0) // leverage factor
                .put((byte) 'N'); // not inverse
    }

    /** Writes GLIMPSE's last message, which has no ITCH header. */
    void writeEndOfSnapshot(long nextSequence) {
        byte[] message = ("G" + SoupPackets.formatSequence(nextSequence)).getBytes(US_ASCII);
        SoupPackets.startPacket(sink, SoupPackets.SEQUENCED_DATA, message.length)
                .put(message);
    }

    void writeTradingAction(OrderBook book, char tradingState, HaltReason reason) {
        String code = tradingState == DayAnnouncer.TRADING ? "" : reason.getItchCode();
        String text = tradingState + " " + code + " ".repeat(REASON_LENGTH - code.length());
        putSymbol(startMessage('H', TRADING_ACTION_LENGTH, getLocate(book.getListingIndex())), book.getListingIndex())
                .put(text.getBytes(US_ASCII));
    }

    /** ITCH has no message for price bands, so they are sent as a LULD auction collar, with zeros for none. */
    void writeBands(OrderBook book) {
        putSymbol(startMessage('J', BANDS_LENGTH, getLocate(book.getListingIndex())), book.getListingIndex())
                .putInt(book.getBandReference())
                .putInt(book.getUpperBand())
                .putInt(book.getLowerBand())
                .putInt(0); // extension count
    }

    void writeShortSaleRestriction(OrderBook book) {
        char untriggeredAction = book.shortSales.isInEffect() ? '2' : '0';
        putSymbol(startMessage('Y', SHORT_SALE_LENGTH, getLocate(book.getListingIndex())), book.getListingIndex())
                .put((byte) (book.shortSales.isTriggeredToday() ? '1' : untriggeredAction));
    }

    void writeAdd(int listingIndex, long exchangeOrderId, Side side, int price, int quantity) {
        ByteBuffer message = startMessage('A', ADD_LENGTH, getLocate(listingIndex))
                .putLong(exchangeOrderId)
                .put((byte) (side == Side.BUY ? 'B' : 'S'))
                .putInt(quantity);
        putSymbol(message, listingIndex).putInt(price);
    }

    void writeExecution(int listingIndex, long exchangeOrderId, int quantity, long matchId) {
        startMessage('E', EXECUTED_LENGTH, getLocate(listingIndex))
                .putLong(exchangeOrderId)
                .putInt(quantity)
                .putLong(matchId);
    }

    /** As on Nasdaq's feed, the order reference is 0 and the side is always buy. */
    void writeTrade(int listingIndex, int price, int quantity, long matchId) {
        ByteBuffer message = startMessage('P', TRADE_LENGTH, getLocate(listingIndex))
                .putLong(0)
                .put((byte) 'B')
                .putInt(quantity);
        putSymbol(message, listingIndex).putInt(price).putLong(matchId);
    }

    /** The execution is not printable, because the cross trade has the auction's whole volume. */
    void writeAuctionExecution(int listingIndex, long exchangeOrderId, int price, int quantity, long matchId) {
        startMessage('C', EXECUTED_WITH_PRICE_LENGTH, getLocate(listingIndex))
                .putLong(exchangeOrderId)
                .putInt(quantity)
                .putLong(matchId)
                .put((byte) 'N')
                .putInt(price);
    }

    void writeCrossTrade(int listingIndex, AuctionType type, int price, long quantity, long matchId) {
        putSymbol(startMessage('Q', CROSS_TRADE_LENGTH, getLocate(listingIndex)).putLong(quantity), listingIndex)
                .putInt(price)
                .putLong(matchId)
                .put(getCrossType(type));
    }

    void writeBrokenTrade(int listingIndex, long matchId) {
        startMessage('B', BROKEN_TRADE_LENGTH, getLocate(listingIndex)).putLong(matchId);
    }

    void writeImbalance(OrderBook book, Imbalance imbalance) {
        int price = imbalance.getPrice();
        ByteBuffer message = startMessage('I', IMBALANCE_LENGTH, getLocate(book.getListingIndex()))
                .putLong(imbalance.getPairedQuantity())
                .putLong(Math.abs(imbalance.getSurplus()))
                .put(getImbalanceDirection(imbalance));
        putSymbol(message, book.getListingIndex())
                .putInt(price) // far price
                .putInt(price) // near price
                .putInt(price == 0 ? Prices.roundDown(book.getLastOrReferencePrice()) : price)
                .put(getCrossType(imbalance.getType()))
                .put((byte) (price == 0 ? ' ' : 'L')); // the near price's deviation: unknown, or under 1%
    }

    void writeCancel(int listingIndex, long exchangeOrderId, int canceledQuantity) {
        startMessage('X', CANCEL_LENGTH, getLocate(listingIndex))
                .putLong(exchangeOrderId)
                .putInt(canceledQuantity);
    }

    void writeDelete(int listingIndex, long exchangeOrderId) {
        startMessage('D', DELETE_LENGTH, getLocate(listingIndex)).putLong(exchangeOrderId);
    }

    void writeReplace(int listingIndex, long previousExchangeOrderId, long exchangeOrderId, int price, int quantity) {
        startMessage('U', REPLACE_LENGTH, getLocate(listingIndex))
                .putLong(previousExchangeOrderId)
                .putLong(exchangeOrderId)
                .putInt(quantity)
                .putInt(price);
    }

    private ByteBuffer startMessage(char type, int length, int locate) {
        // The tracking number is 0, and forms one long with the 48-bit timestamp.
        return SoupPackets.startPacket(sink, SoupPackets.SEQUENCED_DATA, length)
                .put((byte) type)
                .putShort((short) locate)
                .putLong(timeOfDayNs);
    }

    private static byte getCrossType(AuctionType type) {
        return switch (type) {
            case OPENING -> 'O';
            case REOPENING -> 'H';
            case CLOSING -> 'C';
            case NONE -> throw new IllegalArgumentException("auction type NONE has no cross type");
        };
    }

    private static byte getImbalanceDirection(Imbalance imbalance) {
        if (imbalance.getSurplus() != 0) {
            return (byte) (imbalance.getSurplus() > 0 ? 'B' : 'S');
        }
        return (byte) (imbalance.getPairedQuantity() > 0 ? 'N' : 'O');
    }

    /** Releases up to 0.4.0 journaled listings past the limit. Their symbols and order references identify those. */
    private static int getLocate(int listingIndex) {
        return listingIndex < MAX_SYMBOLS_PER_PARTITION ? listingIndex + 1 : 0;
    }

    private ByteBuffer putSymbol(ByteBuffer message, int listingIndex) {
        while (paddedSymbols.size() <= listingIndex) {
            long symbol = books.get(paddedSymbols.size()).getSymbol();
            int paddingBitCount = Long.numberOfLeadingZeros(symbol) / Byte.SIZE * Byte.SIZE;
            paddedSymbols.addLong(Long.reverseBytes(symbol) | (EIGHT_SPACES & ((1L << paddingBitCount) - 1)));
        }
        return message.putLong(paddedSymbols.getLong(listingIndex));
    }
}
