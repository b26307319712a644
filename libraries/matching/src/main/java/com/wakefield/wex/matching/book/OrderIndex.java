package com.wakefield.wex.matching.book;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import java.util.concurrent.ThreadLocalRandom;
import org.agrona.UnsafeApi;

/**
 * Finds a resting order by session and first order ID.
 *
 * <p>This is a linear hash table (Litwin, 1980), chained through the order records. It grows by splitting one bucket at
 * a time, so there is no rehash pause. The hash is seeded per instance, so a member cannot choose colliding IDs.
 * Nothing iterates over the table, so the seed never affects a report or a snapshot.
 */
public final class OrderIndex {
    private static final int BUCKETS_PER_ORDER = 3;
    public static final int BYTES_PER_ORDER = BUCKETS_PER_ORDER * Integer.BYTES;

    /** Order IDs that differ only in this many low bits have their buckets in one cache line. */
    private static final int LINE_BITS = 4;

    private static final long MIX_MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;

    private final long orderIdSeed = ThreadLocalRandom.current().nextLong() | 1;
    private final long sessionSeed = ThreadLocalRandom.current().nextLong() | 1;
    private final RecordPool orders;
    private final PagedArray buckets;
    private int bucketCount = 1;

    /** One less than the smallest power of two that is at least {@link #bucketCount}. */
    private int bucketMask;

    private int orderCount;

    public OrderIndex(NativeMemory memory, RecordPool orders) {
        this.orders = orders;
        buckets = new PagedArray(memory, Integer.BYTES);
        buckets.extendTo(0);
        UnsafeApi.putInt(buckets.getAddress(0), NULL);
    }

    public int getOrderCount() {
        return orderCount;
    }

    /** Splits buckets until there are enough for {@code capacity} orders. {@link #add} never does. */
    public void reserveCapacity(int capacity) {
        while (bucketCount < capacity * BUCKETS_PER_ORDER) {
            splitBucket();
        }
    }

    /** Returns the order's handle, or {@code NULL}. */
    public int find(int session, long firstOrderId) {
        return findInBucket(getBucket(session, firstOrderId), session, firstOrderId);
    }

    public int findInBucket(long bucket, int session, long firstOrderId) {
        int handle = getFirstInBucket(bucket);
        while (handle != NULL) {
            long order = orders.getAddress(handle);
            if (Order.getFirstOrderId(order) == firstOrderId && Order.getSession(order) == session) {
                break;
            }
            handle = getNextInBucket(order);
        }
        return handle;
    }

    public void add(long bucket, int handle, long order) {
        link(bucket, handle, order);
        orderCount++;
    }

    public void remove(long bucket, int handle, long order) {
        long link = bucket;
        while (UnsafeApi.getInt(link) != handle) {
            link = orders.getAddress(UnsafeApi.getInt(link)) + Order.BUCKET_LINK_OFFSET;
        }
        UnsafeApi.putInt(link, getNextInBucket(order));
        orderCount--;
    }

    private static void link(long bucket, int handle, long order) {
        UnsafeApi.putInt(order + Order.BUCKET_LINK_OFFSET, getFirstInBucket(bucket));
        UnsafeApi.putInt(bucket, handle);
    }

    public static int getFirstInBucket(long bucket) {
        return UnsafeApi.getInt(bucket);
    }

    public static int getNextInBucket(long order) {
        return UnsafeApi.getInt(order + Order.BUCKET_LINK_OFFSET);
    }

    public long getBucket(long order) {
        return getBucket(Order.getSession(order), Order.getFirstOrderId(order));
    }

    /** Returns the address of a key's bucket, which is valid until the next {@link #reserveCapacity}. */
    public long getBucket(int session, long firstOrderId) {
        long seeded = (firstOrderId >>> LINE_BITS) * orderIdSeed + session * sessionSeed;
        int lineHash = (int) (((seeded ^ (seeded >>> Integer.SIZE)) * MIX_MULTIPLIER) >>> Integer.SIZE);
        int index = (lineHash ^ ((int) firstOrderId & ((1 << LINE_BITS) - 1))) & bucketMask;
        // Drops the highest bit if that bucket does not exist yet, without an unpredictable branch.
        int droppedBitCount = (bucketCount - 1 - index) >>> (Integer.SIZE - 1);
        return buckets.getAddress(index & (bucketMask >>> droppedBitCount));
    }

    private void splitBucket() {
        int newIndex = bucketCount++;
        bucketMask |= newIndex;
        buckets.extendTo(newIndex);
        long oldBucket = buckets.getAddress(newIndex & (bucketMask >>> 1));
        int handle = getFirstInBucket(oldBucket);
        UnsafeApi.putInt(oldBucket, NULL);
        UnsafeApi.putInt(buckets.getAddress(newIndex), NULL);
        while (handle != NULL) {
            long order = orders.getAddress(handle);
            int next = getNextInBucket(order);
            link(getBucket(order), handle, order);
            handle = next;
        }
    }
}
