package com.wakefield.wex.matching.book;

import com.wakefield.wex.matching.Request;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import java.util.List;
import org.agrona.UnsafeApi;

/**
 * The second records of the orders that have more state than their own record holds. An {@link Order} has no room for a
 * reference, so the extension's address takes the place of its latest client order ID, which moves here.
 *
 * <pre>
 * offset  size  field
 *      0     4  this record's handle
 *      4     4  length of the attributes
 *      8     8  the order's latest client order ID
 *     16   100  {@link Attributes}
 *    116     4  handle of a reserve order's slice, or 0
 *    120     4  the display quantity among the attributes, or -1
 *    124     1  the index of the {@link ShortSale} among the attributes
 * </pre>
 */
public final class OrderExtensions {
    public static final int BYTES = 128;

    static final int ORDER_ID_OFFSET = 8;

    private static final int HANDLE_OFFSET = 0;
    private static final int ATTRIBUTES_LENGTH_OFFSET = 4;
    private static final int ATTRIBUTES_OFFSET = 16;
    private static final int SLICE_OFFSET = 116;
    private static final int DISPLAY_QUANTITY_OFFSET = 120;
    private static final int SHORT_SALE_OFFSET = 124;
    private static final List<ShortSale> SHORT_SALES = List.of(ShortSale.values());

    private final RecordPool records;
    private int count;

    public OrderExtensions(NativeMemory memory) {
        records = new RecordPool(memory, BYTES);
    }

    /** Returns the address of the attributes of {@code order}, which has an extension. */
    public static long getAttributesAddress(long order) {
        return Order.getExtension(order) + ATTRIBUTES_OFFSET;
    }

    public static int getAttributesLength(long order) {
        return UnsafeApi.getInt(Order.getExtension(order) + ATTRIBUTES_LENGTH_OFFSET);
    }

    /** Returns {@link Attributes#ABSENT} for an order that is displayed whole. */
    public static int getDisplayQuantity(long order) {
        return Order.hasExtension(order)
                ? UnsafeApi.getInt(Order.getExtension(order) + DISPLAY_QUANTITY_OFFSET)
                : Attributes.ABSENT;
    }

    public static boolean isShortSale(long order) {
        return getShortSale(order) == ShortSale.SHORT;
    }

    /** Returns the index of the bit of {@code order} in {@link SideMasks}. It must not be a slice. */
    public static int getSideIndex(long order) {
        return SideMasks.getSideIndex(Order.getSide(order) == Request.BUY, getShortSale(order));
    }

    private static ShortSale getShortSale(long order) {
        return Order.hasExtension(order)
                ? SHORT_SALES.get(UnsafeApi.getByte(Order.getExtension(order) + SHORT_SALE_OFFSET))
                : ShortSale.NONE;
    }

    public static int getSliceHandle(long order) {
        return UnsafeApi.getInt(Order.getExtension(order) + SLICE_OFFSET);
    }

    public static void setSliceHandle(long order, int handle) {
        UnsafeApi.putInt(Order.getExtension(order) + SLICE_OFFSET, handle);
    }

    public int getCount() {
        return count;
    }

    /** Gives {@code order}, which has none, an extension with a copy of {@code attributes}. */
    public void addExtension(long order, Attributes attributes) {
        if (attributes.getLength() > Attributes.MAX_ORDER_LENGTH) {
            throw new IllegalArgumentException("attributes have length " + attributes.getLength()
                    + ", expected at most " + Attributes.MAX_ORDER_LENGTH);
        }
        int handle = records.allocate();
        long extension = records.getAddress(handle);
        UnsafeApi.putInt(extension + HANDLE_OFFSET, handle);
        UnsafeApi.putInt(extension + ATTRIBUTES_LENGTH_OFFSET, attributes.getLength());
        UnsafeApi.putLong(extension + ORDER_ID_OFFSET, Order.getOrderId(order));
        UnsafeApi.copyMemory(
                attributes.getBuffer().byteArray(),
                attributes.getBuffer().addressOffset() + attributes.getOffset(),
                null,
                extension + ATTRIBUTES_OFFSET,
                attributes.getLength());
        UnsafeApi.putInt(extension + SLICE_OFFSET, RecordPool.NULL);
        UnsafeApi.putInt(extension + DISPLAY_QUANTITY_OFFSET, attributes.getDisplayQuantity());
        UnsafeApi.putByte(extension + SHORT_SALE_OFFSET, (byte) SHORT_SALES.indexOf(attributes.getShortSale()));
        Order.setExtension(order, extension);
        count++;
    }

    /** Frees the extension of an order whose own record is about to be freed. */
    public void freeExtension(long order) {
        records.free(UnsafeApi.getInt(Order.getExtension(order) + HANDLE_OFFSET));
        count--;
    }
}
