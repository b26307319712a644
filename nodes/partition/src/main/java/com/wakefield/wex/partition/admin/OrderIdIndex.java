package com.wakefield.wex.partition.admin;

import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.util.BitSet;

/**
 * Tells which ranges of the output log lack an order's reports, other than its acceptance. It is a file with one
 * {@link OrderIdFilter} for the records that start in each range. See journal/order-inquiry.md.
 *
 * @param rangeLength in bytes of the output log
 * @param rangeCount the filters that this process has written. The file may hold others, even of another day
 */
public record OrderIdIndex(Disk disk, int rangeLength, int rangeCount) {
    private static final String FILE_NAME = "order-id-index.tmp";

    /** About 23 bits for each key of a surge, which gives under 0.2% false positives. */
    private static final int LOG_BYTES_PER_FILTER_BYTE = 16;

    /** Returns an index without filters. Searching one of its ranges takes up to 0.1 s. */
    public static OrderIdIndex createEmpty(Disk disk) {
        return new OrderIdIndex(disk, 8 << 20, 0);
    }

    long getEndPosition() {
        return (long) rangeCount * rangeLength;
    }

    OrderIdFilter createFilter() {
        return new OrderIdFilter(getFilterLength());
    }

    /**
     * Stores and empties {@code filter}, which is that of the next range, and returns the longer index. This blocks.
     */
    OrderIdIndex appendFilter(OrderIdFilter filter) {
        try (DiskFile file = disk.open(FILE_NAME)) {
            filter.moveTo(file, (long) rangeCount * getFilterLength());
        }
        return new OrderIdIndex(disk, rangeLength, rangeCount + 1);
    }

    /** Returns the indexes of the ranges that have no record of the order. This blocks. */
    BitSet findRangesWithoutOrder(int session, long orderId) {
        BitSet ranges = new BitSet();
        try (DiskFile file =
                rangeCount == 0 ? null : disk.openReadOnly(FILE_NAME).orElse(null)) {
            for (int index = 0; file != null && index < rangeCount; index++) {
                long fileOffset = (long) index * getFilterLength();
                ranges.set(index, !OrderIdFilter.mayContain(file, fileOffset, getFilterLength(), session, orderId));
            }
        }
        return ranges;
    }

    int getRangeIndex(long position) {
        return (int) (position / rangeLength);
    }

    private int getFilterLength() {
        return rangeLength / LOG_BYTES_PER_FILTER_BYTE;
    }
}
