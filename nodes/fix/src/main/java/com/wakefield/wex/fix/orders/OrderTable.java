package com.wakefield.wex.fix.orders;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The open and the recently closed orders of one trading session. An order can be found by its first native ID, and by
 * each ClOrdID that has been given to it: its <i>aliases</i>. A returned {@link Order} is valid until the next call.
 */
public final class OrderTable {
    private static final int LATER_ALIASES_OFFSET = BitUtil.align(Order.LENGTH, Long.BYTES);
    private static final int NEXT_CLOSED_OFFSET = LATER_ALIASES_OFFSET + Long.BYTES;
    private static final int ACCEPTANCE_SEQUENCE_OFFSET = NEXT_CLOSED_OFFSET + Long.BYTES;
    private static final int FIRST_KEY_OFFSET = ACCEPTANCE_SEQUENCE_OFFSET + Long.BYTES;
    private static final int SIDE_NODE_OFFSET = FIRST_KEY_OFFSET + Long.BYTES;
    private static final int ORDER_LENGTH = SIDE_NODE_OFFSET + SideIndex.NODE_LENGTH;
    // Each alias after the first is a ClOrdID's key and the address of the order's next alias.
    private static final int NEXT_ALIAS_OFFSET = Long.BYTES;
    private static final int ALIAS_LENGTH = 2 * Long.BYTES;

    private final Arena arena;
    private final int maxClosedCount;
    private final LongTable addressesByFirstOrderId;
    private final LongTable addressesByAlias;
    private final LongTable addressesByOrderId;
    private final FinalStates finalStates;
    private final SideIndex sideIndex;
    private final Order order = new Order();
    private long oldestClosedAddress;
    private long newestClosedAddress;
    private int closedCount;

    public OrderTable(Arena arena, long hashSeed, int maxClosedCount) {
        this.arena = arena;
        this.maxClosedCount = maxClosedCount;
        this.addressesByFirstOrderId = LongTable.createMap(arena, hashSeed);
        this.addressesByAlias = LongTable.createMap(arena, hashSeed);
        this.addressesByOrderId = LongTable.createMap(arena, hashSeed);
        this.finalStates = new FinalStates(arena, hashSeed);
        this.sideIndex = new SideIndex(arena, addressesByFirstOrderId);
    }

    /** Adds an order whose other fields are 0. {@code firstOrderId} is 0 for an order that is not forwarded. */
    public Order addOrder(long firstOrderId) {
        order.wrap(arena, arena.allocate(ORDER_LENGTH))
                .update()
                .firstOrderId(firstOrderId)
                .orderId(firstOrderId);
        if (firstOrderId != 0) {
            addressesByFirstOrderId.put(firstOrderId, order.getAddress());
        }
        return order;
    }

    public void addAlias(Order target, long key) {
        if (key == ClOrdIdSet.NO_KEY || findAddressByAlias(key) != Arena.NULL) {
            return;
        }
        setAddressOfAlias(key, target.getAddress());
        if (getFirstKey(target) == ClOrdIdSet.NO_KEY) {
            arena.putLong(target.getAddress() + FIRST_KEY_OFFSET, key);
        } else {
            long alias = arena.allocate(ALIAS_LENGTH);
            arena.putLong(alias, key);
            arena.putLong(alias + NEXT_ALIAS_OFFSET, arena.getLong(target.getAddress() + LATER_ALIASES_OFFSET));
            arena.putLong(target.getAddress() + LATER_ALIASES_OFFSET, alias);
        }
    }

    public @Nullable Order findByFirstOrderId(long firstOrderId) {
        return isOrderKey(firstOrderId) ? wrapUnlessNull(addressesByFirstOrderId.get(firstOrderId)) : null;
    }

    public @Nullable Order findByAlias(long key) {
        return wrapUnlessNull(findAddressByAlias(key));
    }

    /** {@code orderId} is the OrderID of FIX: the first exchange order ID. */
    public @Nullable Order findByOrderId(long orderId) {
        return wrapUnlessNull(addressesByOrderId.get(orderId));
    }

    /** Returns the key of the first alias of {@code target}, under which {@link FinalStates} will have it. */
    public long getFirstKey(Order target) {
        return arena.getLong(target.getAddress() + FIRST_KEY_OFFSET);
    }

    public FinalStates getFinalStates() {
        return finalStates;
    }

    public SideIndex getSideIndex() {
        return sideIndex;
    }

    /** Adds {@code open} to the {@link SideIndex} until it closes. */
    public void indexSide(Order open) {
        sideIndex.addOrder(open, open.getAddress() + SIDE_NODE_OFFSET);
    }

    /** Lets {@link #findByOrderId} find {@code accepted}. */
    public void indexOrderId(Order accepted) {
        addressesByOrderId.put(accepted.read().firstExchangeOrderId(), accepted.getAddress());
    }

    public void setAcceptanceSequence(Order accepted, long reportSequence) {
        arena.putLong(accepted.getAddress() + ACCEPTANCE_SEQUENCE_OFFSET, reportSequence);
    }

    /** Passes the open orders that {@code partition} accepted after report {@code reportSequence} to {@code action}. */
    public void forEachOpenOrderAcceptedAfter(int partition, long reportSequence, Consumer<Order> action) {
        for (long firstOrderId : addressesByFirstOrderId.listSortedKeys()) {
            Order found = findByFirstOrderId(firstOrderId);
            if (found != null
                    && found.isOpen()
                    && found.getPartition() == partition
                    && arena.getLong(found.getAddress() + ACCEPTANCE_SEQUENCE_OFFSET) > reportSequence) {
                action.accept(found);
            }
        }
    }

    /** Passes the first IDs of some open and closed orders; see {@link LongTable#scanPage}. */
    public long scanFirstOrderIds(long cursor, LongConsumer consumer) {
        return addressesByFirstOrderId.scanPage(cursor, key -> {
            if (isOrderKey(key)) {
                consumer.accept(key);
            }
        });
    }

    /** Adds {@code closedOrder} to the closed orders, unless it is one. Past the limit, the oldest is removed. */
    public void retainClosedOrder(Order closedOrder) {
        sideIndex.removeNode(closedOrder.getAddress() + SIDE_NODE_OFFSET);
        boolean isNewest = closedCount > 0 && closedOrder.getAddress() == newestClosedAddress;
        if (isNewest || arena.getLong(closedOrder.getAddress() + NEXT_CLOSED_OFFSET) != Arena.NULL) {
            return;
        }
        if (closedCount++ == 0) {
            oldestClosedAddress = closedOrder.getAddress();
        } else {
            arena.putLong(newestClosedAddress + NEXT_CLOSED_OFFSET, closedOrder.getAddress());
        }
        newestClosedAddress = closedOrder.getAddress();
        if (closedCount > maxClosedCount) {
            removeOldestClosedOrder();
        }
    }

    /** Reverses {@link #retainClosedOrder} for an order that is open again. */
    public void reopenOrder(Order reopened) {
        long previousAddress = Arena.NULL;
        long address = oldestClosedAddress;
        while (address != reopened.getAddress()) {
            previousAddress = address;
            address = arena.getLong(address + NEXT_CLOSED_OFFSET);
        }
        long nextAddress = arena.getLong(address + NEXT_CLOSED_OFFSET);
        arena.putLong(address + NEXT_CLOSED_OFFSET, Arena.NULL);
        if (previousAddress == Arena.NULL) {
            oldestClosedAddress = nextAddress;
        } else {
            arena.putLong(previousAddress + NEXT_CLOSED_OFFSET, nextAddress);
        }
        if (nextAddress == Arena.NULL) {
            newestClosedAddress = previousAddress;
        }
        closedCount--;
        indexSide(reopened);
    }

    public void writeTo(DataOutput output) throws IOException {
        addressesByFirstOrderId.writeTo(output);
        addressesByAlias.writeTo(output);
        addressesByOrderId.writeTo(output);
        finalStates.writeTo(output);
        sideIndex.writeTo(output);
        output.writeLong(oldestClosedAddress);
        output.writeLong(newestClosedAddress);
        output.writeInt(closedCount);
    }

    public void readFrom(DataInput input) throws IOException {
        addressesByFirstOrderId.readFrom(input);
        addressesByAlias.readFrom(input);
        addressesByOrderId.readFrom(input);
        finalStates.readFrom(input);
        sideIndex.readFrom(input);
        oldestClosedAddress = input.readLong();
        newestClosedAddress = input.readLong();
        closedCount = input.readInt();
    }

    /** The negative keys of {@link #addressesByFirstOrderId} are those of the {@link SideIndex}. */
    private static boolean isOrderKey(long key) {
        return key > 0;
    }

    private void removeOldestClosedOrder() {
        long address = oldestClosedAddress;
        oldestClosedAddress = arena.getLong(address + NEXT_CLOSED_OFFSET);
        closedCount--;
        long firstOrderId = order.wrap(arena, address).read().firstOrderId();
        if (firstOrderId != 0) {
            addressesByFirstOrderId.remove(firstOrderId);
        }
        if (addressesByOrderId.contains(order.read().firstExchangeOrderId())) {
            addressesByOrderId.remove(order.read().firstExchangeOrderId());
        }
        if (getFirstKey(order) != ClOrdIdSet.NO_KEY) {
            long fillRecord = finalStates.createFillRecord(order.read());
            removeAlias(getFirstKey(order), fillRecord);
            long alias = arena.getLong(address + LATER_ALIASES_OFFSET);
            while (alias != Arena.NULL) {
                long nextAlias = arena.getLong(alias + NEXT_ALIAS_OFFSET);
                removeAlias(arena.getLong(alias), fillRecord);
                arena.free(alias, ALIAS_LENGTH);
                alias = nextAlias;
            }
        }
        sideIndex.removeNode(address + SIDE_NODE_OFFSET);
        order.freeAttributes();
        arena.free(address, ORDER_LENGTH);
    }

    private void removeAlias(long key, long fillRecord) {
        finalStates.add(key, order.read().status(), fillRecord);
        setAddressOfAlias(key, Arena.NULL);
    }

    private long findAddressByAlias(long key) {
        long inlineAddress = InlineAlias.findWord(arena, key);
        return inlineAddress == Arena.NULL
                ? addressesByAlias.get(key)
                : InlineAlias.getOrderAddress(arena, inlineAddress);
    }

    private void setAddressOfAlias(long key, long address) {
        long inlineAddress = InlineAlias.findWord(arena, key);
        if (inlineAddress != Arena.NULL) {
            InlineAlias.setOrderAddress(arena, inlineAddress, key, address);
        } else if (address == Arena.NULL) {
            addressesByAlias.remove(key);
        } else {
            addressesByAlias.put(key, address);
        }
    }

    private @Nullable Order wrapUnlessNull(long address) {
        return address == Arena.NULL ? null : order.wrap(arena, address);
    }
}
