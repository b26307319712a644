package com.wakefield.wex.matching.book;

import com.wakefield.wex.protocol.OrderFlags;
import org.agrona.UnsafeApi;

/**
 * Accessors of a resting order's record, which fills one cache line. {@code order} is the record's address.
 *
 * <pre>
 * offset  size  field
 *      0     4  next order in the same bucket of the {@link OrderIndex}
 *      4     4  price
 *      8     8  {@link OrderList} links of the level
 *     16     8  {@link OrderList} links of the session's orders in this symbol
 *     24     8  first client order ID
 *     32     8  latest client order ID, or the address of the {@link OrderExtensions} record that has it
 *     40     8  exchange order ID
 *     48     4  open quantity
 *     52     4  filled quantity
 *     56     4  listing index of the symbol
 *     60     2  session
 *     62     1  side, as on the wire
 *     63     1  flags, as on the wire; bits 3 to 5: its {@link OrderQueue}; bit 6: a slice; bit 7: it has an extension
 * </pre>
 *
 * <p>A <i>slice</i> is a further record for the displayed shares of a reserve order. It has its own exchange order ID,
 * is only in a level, and has the handle of its order instead of the session's links.
 */
public final class Order {
    public static final int BYTES = 64;
    static final int BUCKET_LINK_OFFSET = 0;
    public static final int LEVEL_LINKS_OFFSET = 8;
    public static final int SESSION_LINKS_OFFSET = 16;

    private static final int PRICE_OFFSET = 4;
    private static final int FIRST_ORDER_ID_OFFSET = 24;
    private static final int ORDER_ID_OFFSET = 32;
    private static final int EXCHANGE_ORDER_ID_OFFSET = 40;
    private static final int OPEN_QUANTITY_OFFSET = 48;
    private static final int FILLED_QUANTITY_OFFSET = 52;
    private static final int LISTING_INDEX_OFFSET = 56;
    private static final int SESSION_OFFSET = 60;
    private static final int SIDE_OFFSET = 62;
    private static final int FLAGS_OFFSET = 63;
    private static final int QUEUE_SHIFT = 3;
    private static final int QUEUE_MASK = 0b111 << QUEUE_SHIFT;
    private static final int SLICE_FLAG = 0x40;
    private static final int EXTENSION_FLAG = 0x80;

    private Order() {}

    /** Sets the fields that never change. */
    public static void initialize(long order, int session, long firstOrderId, int listingIndex, short side, int flags) {
        UnsafeApi.putLong(order + FIRST_ORDER_ID_OFFSET, firstOrderId);
        UnsafeApi.putInt(order + LISTING_INDEX_OFFSET, listingIndex);
        UnsafeApi.putChar(order + SESSION_OFFSET, (char) session);
        UnsafeApi.putByte(order + SIDE_OFFSET, (byte) side);
        UnsafeApi.putByte(order + FLAGS_OFFSET, (byte) (flags & OrderFlags.ALL));
    }

    /** Makes {@code slice} a slice of {@code order}, whose handle is {@code orderHandle}. */
    public static void initializeSlice(long slice, long order, int orderHandle) {
        initialize(slice, getSession(order), getFirstOrderId(order), getListingIndex(order), getSide(order), 0);
        setOrderId(slice, getFirstOrderId(order));
        UnsafeApi.putByte(slice + FLAGS_OFFSET, (byte) SLICE_FLAG);
        UnsafeApi.putLong(slice + SESSION_LINKS_OFFSET, orderHandle);
    }

    public static boolean isSlice(long order) {
        return (getFlags(order) & SLICE_FLAG) != 0;
    }

    /** Returns {@code handle}, that of {@code record}, or if that is a slice, the handle of its order. */
    public static int getOrderHandle(long record, int handle) {
        return isSlice(record) ? UnsafeApi.getInt(record + SESSION_LINKS_OFFSET) : handle;
    }

    public static long getFirstOrderId(long order) {
        return UnsafeApi.getLong(order + FIRST_ORDER_ID_OFFSET);
    }

    public static int getListingIndex(long order) {
        return UnsafeApi.getInt(order + LISTING_INDEX_OFFSET);
    }

    public static int getSession(long order) {
        return UnsafeApi.getChar(order + SESSION_OFFSET);
    }

    public static short getSide(long order) {
        return UnsafeApi.getByte(order + SIDE_OFFSET);
    }

    public static int getFlags(long order) {
        return UnsafeApi.getByte(order + FLAGS_OFFSET) & (EXTENSION_FLAG - 1);
    }

    public static boolean hasExtension(long order) {
        return (UnsafeApi.getByte(order + FLAGS_OFFSET) & EXTENSION_FLAG) != 0;
    }

    public static boolean isDisplayed(long order) {
        return (getFlags(order) & QUEUE_MASK) == 0;
    }

    public static OrderQueue getQueue(long order) {
        return OrderQueue.VALUES.get(getQueueIndex(getFlags(order)));
    }

    /** Returns the index of the queue in a result of {@link #getFlags}. */
    public static int getQueueIndex(int flags) {
        return (flags & QUEUE_MASK) >>> QUEUE_SHIFT;
    }

    public static void setQueue(long order, OrderQueue queue) {
        int otherFlags = UnsafeApi.getByte(order + FLAGS_OFFSET) & ~QUEUE_MASK;
        UnsafeApi.putByte(order + FLAGS_OFFSET, (byte) (otherFlags | (queue.getIndex() << QUEUE_SHIFT)));
    }

    public static int getPrice(long order) {
        return UnsafeApi.getInt(order + PRICE_OFFSET);
    }

    public static void setPrice(long order, int price) {
        UnsafeApi.putInt(order + PRICE_OFFSET, price);
    }

    public static long getOrderId(long order) {
        return UnsafeApi.getLong(getOrderIdAddress(order));
    }

    public static void setOrderId(long order, long orderId) {
        UnsafeApi.putLong(getOrderIdAddress(order), orderId);
    }

    public static long getExchangeOrderId(long order) {
        return UnsafeApi.getLong(order + EXCHANGE_ORDER_ID_OFFSET);
    }

    public static void setExchangeOrderId(long order, long exchangeOrderId) {
        UnsafeApi.putLong(order + EXCHANGE_ORDER_ID_OFFSET, exchangeOrderId);
    }

    public static int getOpenQuantity(long order) {
        return UnsafeApi.getInt(order + OPEN_QUANTITY_OFFSET);
    }

    public static void setOpenQuantity(long order, int quantity) {
        UnsafeApi.putInt(order + OPEN_QUANTITY_OFFSET, quantity);
    }

    public static int getFilledQuantity(long order) {
        return UnsafeApi.getInt(order + FILLED_QUANTITY_OFFSET);
    }

    public static void setFilledQuantity(long order, int quantity) {
        UnsafeApi.putInt(order + FILLED_QUANTITY_OFFSET, quantity);
    }

    static long getExtension(long order) {
        return UnsafeApi.getLong(order + ORDER_ID_OFFSET);
    }

    static void setExtension(long order, long extension) {
        UnsafeApi.putLong(order + ORDER_ID_OFFSET, extension);
        UnsafeApi.putByte(order + FLAGS_OFFSET, (byte) (getFlags(order) | EXTENSION_FLAG));
    }

    private static long getOrderIdAddress(long order) {
        return hasExtension(order) ? getExtension(order) + OrderExtensions.ORDER_ID_OFFSET : order + ORDER_ID_OFFSET;
    }
}
