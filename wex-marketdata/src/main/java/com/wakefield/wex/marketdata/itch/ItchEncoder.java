package com.wakefield.wex.marketdata.itch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.DAYS;

import com.wakefield.wex.matching.BookListener;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.codec.Side;
import java.nio.ByteBuffer;

/** Encodes the changes of a matcher's books as TotalView-ITCH 5.0 messages, each in a sequenced packet. */
final class ItchEncoder implements BookListener {
    /** Stock locates have 16 bits and start at 1. */
    static final int MAX_SYMBOL_COUNT = 65_535;

    private static final int SYSTEM_EVENT_LENGTH = 12;
    private static final int DIRECTORY_LENGTH = 39;
    private static final int TRADING_ACTION_LENGTH = 25;
    private static final int ADD_LENGTH = 36;
    private static final int EXECUTED_LENGTH = 31;
    private static final int CANCEL_LENGTH = 23;
    private static final int DELETE_LENGTH = 19;
    private static final int REPLACE_LENGTH = 35;
    private static final int ROUND_LOT_SIZE = 100;
    private static final long NANOS_PER_DAY = DAYS.toNanos(1);
    private static final long EIGHT_SPACES = 0x2020_2020_2020_2020L;

    private final PacketSink sink;
    private long timeOfDayNs;

    ItchEncoder(PacketSink sink) {
        this.sink = sink;
    }

    /** Returns the length of a GLIMPSE snapshot. */
    static int getSnapshotLength(int bookCount, int orderCount) {
        long packetCount = 4 + 2L * bookCount + orderCount;
        return Math.toIntExact(packetCount * SoupPackets.HEADER_LENGTH
                + 3 * SYSTEM_EVENT_LENGTH
                + (long) bookCount * (DIRECTORY_LENGTH + TRADING_ACTION_LENGTH)
                + (long) orderCount * ADD_LENGTH
                + (1 + SoupPackets.SEQUENCE_LENGTH));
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

    /** Writes the directory message of {@code book}, and a trading action that opens it. */
    void writeListing(OrderBook book) {
        putSymbol(startMessage('R', DIRECTORY_LENGTH, getLocate(book)), book)
                .put(" N".getBytes(US_ASCII)) // no market category, normal financial status
                .putInt(ROUND_LOT_SIZE)
                .put("NCZ P    "
                        .getBytes(US_ASCII)) // odd lots allowed, common stock, no subtype, live, four blank flags
                .putInt(0) // leverage factor
                .put((byte) 'N'); // not inverse
        putSymbol(startMessage('H', TRADING_ACTION_LENGTH, getLocate(book)), book)
                .put("T     ".getBytes(US_ASCII));
    }

    /** Writes GLIMPSE's last message, which has no ITCH header. */
    void writeEndOfSnapshot(long nextSequence) {
        byte[] message = ("G" + SoupPackets.formatSequence(nextSequence)).getBytes(US_ASCII);
        SoupPackets.startPacket(sink, SoupPackets.SEQUENCED_DATA, message.length)
                .put(message);
    }

    @Override
    public void onOrderAdded(OrderBook book, long exchangeOrderId, Side side, int price, int quantity) {
        ByteBuffer message = startMessage('A', ADD_LENGTH, getLocate(book))
                .putLong(exchangeOrderId)
                .put((byte) (side == Side.BUY ? 'B' : 'S'))
                .putInt(quantity);
        putSymbol(message, book).putInt(price);
    }

    @Override
    public void onOrderExecuted(OrderBook book, long exchangeOrderId, int price, int quantity, long matchId) {
        startMessage('E', EXECUTED_LENGTH, getLocate(book))
                .putLong(exchangeOrderId)
                .putInt(quantity)
                .putLong(matchId);
    }

    @Override
    public void onOrderReduced(OrderBook book, long exchangeOrderId, int canceledQuantity) {
        startMessage('X', CANCEL_LENGTH, getLocate(book))
                .putLong(exchangeOrderId)
                .putInt(canceledQuantity);
    }

    @Override
    public void onOrderDeleted(OrderBook book, long exchangeOrderId) {
        startMessage('D', DELETE_LENGTH, getLocate(book)).putLong(exchangeOrderId);
    }

    @Override
    public void onOrderReplaced(
            OrderBook book, long previousExchangeOrderId, long exchangeOrderId, int price, int quantity) {
        startMessage('U', REPLACE_LENGTH, getLocate(book))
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

    private static int getLocate(OrderBook book) {
        return book.getListingIndex() + 1;
    }

    private static ByteBuffer putSymbol(ByteBuffer message, OrderBook book) {
        int paddingBitCount = Long.numberOfLeadingZeros(book.getSymbol()) / Byte.SIZE * Byte.SIZE;
        return message.putLong(Long.reverseBytes(book.getSymbol()) | (EIGHT_SPACES & ((1L << paddingBitCount) - 1)));
    }
}
