package com.wakefield.wex.matching;

import com.wakefield.wex.matching.book.LatestIdIndex;
import com.wakefield.wex.matching.book.NativeMemory;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.matching.book.SparseOrderLists;
import com.wakefield.wex.matching.sweep.SweepRateLimiter;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** The replicated state of one session in this partition. */
public final class Session {
    public static final int NO_LIST = Integer.MAX_VALUE;

    /** A list's key is its symbol's listing index, and with {@link #hasSideLists} its side's index above that. */
    private static final int SIDE_SHIFT = 20;

    public final int id;
    public int loginNumber;
    public long loginToken;
    public int gracePeriodMs;
    public long highestOrderId;

    /** The highest ID that a login has named as sent. An enter or replace up to it and above the mark gets BUSY. */
    public long highestRefusedOrderId;

    public long lastReportSequence;
    public int openOrderCount;

    /** Whether a limit or the kill switch applies, so that the orders of other sessions skip those checks. */
    boolean isRestricted;

    /** Until the journal names the member, the session is a member of its own, with a negative ID. */
    public long memberId;

    /** The {@link OrderFlags} of self-trade prevention for the orders that choose none. */
    int selfTradeFlags;

    @Nullable
    public SessionRules rules;

    /** For the sequence number of each recovery notice, that of the report before it. Those in between are unused. */
    public final NavigableMap<Long, Long> survivingSequencesByNotice = new TreeMap<>();

    public final LoginHistory loginHistory = new LoginHistory();
    public final MemberCancelHistory memberCancels = new MemberCancelHistory();
    public final MassCancelQueue massCancels = new MassCancelQueue();
    public final SweepRateLimiter sweepLimiter = new SweepRateLimiter(1);

    /** The attribute that names this session's member in a contra order's fill, padded to whole words. */
    byte[] contraAttribute = {};

    int contraAttributeLength;

    private String memberName = "";

    final LatestIdIndex latestIds;

    /** Each list of the session's orders in one symbol ascends by first order ID. These are the later symbols'. */
    final SparseOrderLists sparseLists;

    /** Address of an array with the {@link OrderList} headers of the first symbols, by listing index. */
    private long denseLists;

    private int denseListCount;

    /** Whether a symbol has a list for each side, so that a mass cancel skips no order. All lists are then sparse. */
    private boolean hasSideLists;

    Session(int id, LatestIdIndex latestIds, SparseOrderLists sparseLists) {
        this.id = id;
        this.memberId = -id;
        this.latestIds = latestIds;
        this.sparseLists = sparseLists;
    }

    /** Returns an empty string until the journal has the name. */
    public String getMemberName() {
        return memberName;
    }

    public void setMemberName(String name) {
        Attributes attribute = Attributes.NONE.with(Attribute.CONTRA_MEMBER, name);
        memberName = name;
        contraAttributeLength = attribute.getLength();
        contraAttribute = Arrays.copyOf(attribute.toByteArray(), BitUtil.align(contraAttributeLength, Long.BYTES));
    }

    /**
     * Loads the cache lines that a request reads, and returns a sum that keeps the compiler from removing the loads.
     */
    public int loadCacheLines() {
        return id + loginNumber + latestIds.getEntryCount();
    }

    boolean isCurrentLogin(int number) {
        return number == loginNumber && number != 0;
    }

    void raiseMark(long orderId) {
        highestOrderId = Math.max(highestOrderId, orderId);
    }

    void refuseOrdersUpTo(long orderId) {
        highestRefusedOrderId = Math.max(highestRefusedOrderId, orderId);
    }

    long skipUnusedSequences(long reportSequence) {
        Map.Entry<Long, Long> notice = survivingSequencesByNotice.ceilingEntry(reportSequence);
        return notice != null && reportSequence > notice.getValue() ? notice.getKey() : reportSequence;
    }

    /** Returns the self-trade prevention of an incoming order of this session, as {@link OrderFlags}. */
    public int resolveSelfTradeFlags(int orderFlags) {
        int chosenFlags = orderFlags & OrderFlags.CANCEL_BOTH;
        return chosenFlags == OrderFlags.NONE ? selfTradeFlags : chosenFlags;
    }

    /** Returns the key of the list that holds the orders with {@code sideIndex} in a symbol. */
    public int getListKey(int listingIndex, int sideIndex) {
        return hasSideLists ? sideIndex << SIDE_SHIFT | listingIndex : listingIndex;
    }

    public int getListKey(long order) {
        int listingIndex = Order.getListingIndex(order);
        return hasSideLists ? getListKey(listingIndex, OrderExtensions.getSideIndex(order)) : listingIndex;
    }

    /** Returns the number of lists for one symbol. */
    public int getSideCount() {
        return hasSideLists ? SideMasks.SIDE_COUNT : 1;
    }

    /** Returns the handle of the oldest order in a list, or {@code NULL}. */
    public int getOldestOrder(int listKey) {
        return findNextListKey(listKey) == listKey ? OrderList.getFirst(getOrderList(listKey)) : RecordPool.NULL;
    }

    /** Like {@link #getOldestOrder}, among the lists of {@code sideMask} in a symbol. */
    public int findOldestOrder(RecordPool orders, int listingIndex, int sideMask) {
        int oldestHandle = RecordPool.NULL;
        for (int sideIndex = 0; sideIndex < getSideCount(); sideIndex++) {
            int handle = SideMasks.containsSide(sideMask, sideIndex)
                    ? getOldestOrder(getListKey(listingIndex, sideIndex))
                    : RecordPool.NULL;
            if (oldestHandle == RecordPool.NULL
                    || (handle != RecordPool.NULL
                            && Order.getFirstOrderId(orders.getAddress(handle))
                                    < Order.getFirstOrderId(orders.getAddress(oldestHandle)))) {
                oldestHandle = handle;
            }
        }
        return oldestHandle;
    }

    /** Returns the lowest key from {@code minKey} that has a list, or {@link #NO_LIST}. */
    public int findNextListKey(int minKey) {
        return hasDenseList(minKey) ? minKey : sparseLists.findCeilingKey(minKey);
    }

    /** Returns the lowest listing index from {@code minIndex} with a list of {@code sideMask}, or {@link #NO_LIST}. */
    int findNextListingIndex(int minIndex, int sideMask) {
        int listingIndex = NO_LIST;
        for (int sideIndex = 0; sideIndex < getSideCount(); sideIndex++) {
            int listKey = findNextListKey(getListKey(minIndex, sideIndex));
            if (SideMasks.containsSide(sideMask, sideIndex) && listKey >>> SIDE_SHIFT == sideIndex) {
                listingIndex = Math.min(listingIndex, listKey - getListKey(0, sideIndex));
            }
        }
        return listingIndex;
    }

    /** Returns the address of the header of a list that exists. */
    public long getOrderList(int listKey) {
        return hasDenseList(listKey) ? getDenseList(listKey) : sparseLists.getList(listKey);
    }

    public boolean hasSideLists() {
        return hasSideLists;
    }

    /** Call this while all lists are empty. */
    void enableSideLists() {
        hasSideLists = true;
        denseListCount = 0;
    }

    public boolean hasDenseList(int listingIndex) {
        return listingIndex < denseListCount;
    }

    public long getDenseList(int listingIndex) {
        return denseLists + (long) listingIndex * OrderList.HEADER_BYTES;
    }

    /**
     * Extends the array to {@code symbolCount} symbols, unless that needs over {@code maxBytes}, and returns the bytes
     * allocated. Doubling bounds the abandoned arrays by the size of the last.
     */
    long growDenseLists(NativeMemory memory, int symbolCount, long maxBytes) {
        long oldBytes = (long) denseListCount * OrderList.HEADER_BYTES;
        int newCount = Math.max(symbolCount, denseListCount * 2);
        long newBytes = (long) newCount * OrderList.HEADER_BYTES;
        if (newBytes > maxBytes || hasSideLists) {
            return 0;
        }
        long newLists = memory.allocatePacked(newBytes);
        UnsafeApi.copyMemory(denseLists, newLists, oldBytes);
        UnsafeApi.setMemory(newLists + oldBytes, newBytes - oldBytes, (byte) 0);
        denseLists = newLists;
        denseListCount = newCount;
        return newBytes;
    }
}
