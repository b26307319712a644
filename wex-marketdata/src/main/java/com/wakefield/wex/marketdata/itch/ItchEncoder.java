package com.wakefield.wex.marketdata.itch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.DAYS;

import com.wakefield.wex.matching.BookListener;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.codec.Side;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Encodes the changes of a matcher's books as TotalView-ITCH 5.0 messages, each in a sequenced packet. */
final class ItchEncoder implements BookListener {
    /** Stock locates have 16 bits and start at 1. */
    static final int MAX_SYMBOL_COUNT = 65_535;

    static final int ADD_LENGTH = 36;

    private static final int SYSTEM_EVENT_LENGTH = 12;
    private static final int DIRECTORY_LENGTH = 39;
    private static final int TRADING_ACTION_LENGTH = 25;

    private static final int EXECUTED_LENGTH = 31;
    private static final int CANCEL_LENGTH = 23;
    private static final int DELETE_LENGTH = 19;
    private static final int REPLACE_LENGTH = 35;
    private static final int ROUND_LOT_SIZE = 100;
    private static final long NANOS_PER_DAY = DAYS.toNanos(1);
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

    /** Sets the time of the following messages, which carry it as nanoseconds since midnight UTC. */
    void setTimestamp(long timestampNs) {
        timeOfDayNs = Math.floorMod(timestampNs, NANOS_PER_DAY);
    }

    /** Writes the system events for the start of messages, of system hours and of market hours. */
    void writeStartOfDay() {
        for (byte eventCode : "OSQ".getBytes(US_ASCII)) {
            startMessage('S', SYSTEM_EVENT_LENGTH, 0).put(eventCode);
        }
    }

    /** Writes the system event for the start or the end of market hours. */
    void writeMarketHours(boolean open) {
        startMessage('S', SYSTEM_EVENT_LENGTH, 0).put((byte) (open ? 'Q' : 'M'));
    }

    /** Writes the directory message of {@code book}, and a trading action with its status. */
    void writeListing(OrderBook book) {
        putSymbol(startMessage('R', DIRECTORY_LENGTH, getLocate(book.getListingIndex())), book.getListingIndex())
                .put(" N".getBytes(US_ASCII)) // no market category, normal financial status
                .putInt(ROUND_LOT_SIZE)
                .put("NCZ P    "
                        .getBytes(US_ASCII)) // odd lots allowed, common stock, no subtype, live, four blank flags
                .putInt(0) // leverage factor
                .put((byte) 'N'); // not inverse
        onStatusChanged(book);
    }

    /** Writes GLIMPSE's last message, which has no ITCH header. */
    static void writeEndOfSnapshot(PacketSink sink, long nextSequence) {
        byte[] message = ("G" + SoupPackets.formatSequence(nextSequence)).getBytes(US_ASCII);
        SoupPackets.startPacket(sink, SoupPackets.SEQUENCED_DATA, message.length)
                .put(message);
    }

    @Override
    public void onStatusChanged(OrderBook book) {
        putSymbol(startMessage('H', TRADING_ACTION_LENGTH, getLocate(book.getListingIndex())), book.getListingIndex())
                .put((book.getStatus() == MarketStatus.OPEN ? "T     " : "H     ").getBytes(US_ASCII));
    }

    @Override
    public void onOrderAdded(int listingIndex, long exchangeOrderId, Side side, int price, int quantity) {
        ByteBuffer message = startMessage('A', ADD_LENGTH, getLocate(listingIndex))
                .putLong(exchangeOrderId)
                .put((byte) (side == Side.BUY ? 'B' : 'S'))
                .putInt(quantity);
        putSymbol(message, listingIndex).putInt(price);
    }

    @Override
    public void onOrderExecuted(int listingIndex, long exchangeOrderId, int price, int quantity, long matchId) {
        startMessage('E', EXECUTED_LENGTH, getLocate(listingIndex))
                .putLong(exchangeOrderId)
                .putInt(quantity)
                .putLong(matchId);
    }

    @Override
    public void onOrderReduced(int listingIndex, long exchangeOrderId, int canceledQuantity) {
        startMessage('X', CANCEL_LENGTH, getLocate(listingIndex))
                .putLong(exchangeOrderId)
                .putInt(canceledQuantity);
    }

    @Override
    public void onOrderDeleted(int listingIndex, long exchangeOrderId) {
        startMessage('D', DELETE_LENGTH, getLocate(listingIndex)).putLong(exchangeOrderId);
    }

    @Override
    public void onOrderReplaced(
            int listingIndex, long previousExchangeOrderId, long exchangeOrderId, Side side, int price, int quantity) {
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

    private static int getLocate(int listingIndex) {
        return listingIndex + 1;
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
