package com.wakefield.wex.fix.orders;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares an {@link OrderTable} and its {@link SideIndex} with plain collections, for many symbols and UUIDs. */
class RandomOrdersTest {
    private static final int SYMBOL_COUNT = 4_000;
    private static final int PARTITION_COUNT = 2;
    private static final int MAX_CLOSED_COUNT = 100;
    private static final long HASH_SEED = 1;
    private static final String SIDES = "1256";

    private final TreeMap<Long, ExpectedOrder> openOrdersById = new TreeMap<>();
    private final Deque<ExpectedOrder> closedOrders = new ArrayDeque<>();
    private final List<ExpectedOrder> removedOrders = new ArrayList<>();
    private Arena arena = new Arena();
    private OrderTable orders = new OrderTable(arena, HASH_SEED, MAX_CLOSED_COUNT);
    private ClOrdIdSet clOrdIds = new ClOrdIdSet(arena, HASH_SEED);
    private SplittableRandom random = new SplittableRandom(0);
    private long lastOrderId;

    /** {@code id} is also the sequence number of the acceptance. */
    private record ExpectedOrder(long id, int symbolIndex, byte side, List<String> aliases) {
        long getSymbol() {
            return Symbols.encode("S" + symbolIndex);
        }

        int getPartition() {
            return symbolIndex % PARTITION_COUNT;
        }

        long getExchangeOrderId() {
            return id * MarketRules.MAX_PARTITION_COUNT + getPartition();
        }
    }

    @AfterEach
    void closeArena() {
        arena.close();
    }

    @Test
    void shouldNotFindASideListAsAnOrder() {
        addOrder();
        long listKey =
                Long.MIN_VALUE | (0x80L << (SIDES.indexOf(getRandomOpenOrder().side()) * Byte.SIZE));

        assertThat(orders.findByFirstOrderId(listKey | getRandomOpenOrder().getSymbol()))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldAgreeWithPlainCollectionsThroughNoticesMassCancelsAndSnapshots(long seed) throws IOException {
        random = new SplittableRandom(seed);

        for (int step = 0; step < 60_000; step++) {
            int choice = random.nextInt(10_000);
            if (choice < 7_000 || openOrdersById.isEmpty()) {
                addOrder();
            } else if (choice < 8_000) {
                addAlias(getRandomOpenOrder());
            } else if (choice < 9_700) {
                closeOrder(getRandomOpenOrder());
            } else if (choice < 9_900) {
                reopenOrder();
            } else if (choice < 9_990) {
                cancelSide(getRandomOpenOrder().getSymbol());
            } else if (choice < 9_997) {
                applyNotice(lastOrderId - random.nextInt(2_000));
            } else {
                restoreSnapshot();
            }
        }

        assertThat(openOrdersById).hasSizeGreaterThan(2 * SYMBOL_COUNT);
        assertSameOrders();
        applyNotice(0);
        SIDES.chars().forEach(unused -> cancelSide(Symbols.ALL));
        assertSameOrders();
    }

    private void addOrder() {
        ExpectedOrder expected =
                new ExpectedOrder(++lastOrderId, random.nextInt(SYMBOL_COUNT), chooseSide(), new ArrayList<>());
        Order order = orders.addOrder(expected.id());
        order.update()
                .symbol(expected.getSymbol())
                .side(expected.side())
                .timeInForce((byte) TimeInForceValues.Day)
                .status((byte) OrdStatusValues.New)
                .exchangeOrderId(expected.getExchangeOrderId())
                .firstExchangeOrderId(expected.getExchangeOrderId());
        orders.indexSide(order);
        orders.indexOrderId(order);
        orders.setAcceptanceSequence(order, expected.id());
        openOrdersById.put(expected.id(), expected);
        addAlias(expected);
    }

    private void addAlias(ExpectedOrder expected) {
        String alias = new UUID(random.nextLong(), random.nextLong()).toString();
        selectClOrdId(alias).addSelected();
        orders.addAlias(getOrder(expected), clOrdIds.findKey());
        expected.aliases().add(alias);
    }

    private void closeOrder(ExpectedOrder expected) {
        Order order = getOrder(expected);
        order.update().status((byte) OrdStatusValues.Canceled);
        orders.retainClosedOrder(order);
        closedOrders.add(requireNonNull(openOrdersById.remove(expected.id())));
        if (closedOrders.size() > MAX_CLOSED_COUNT) {
            removedOrders.add(closedOrders.remove());
        }
    }

    private void reopenOrder() {
        if (!closedOrders.isEmpty()) {
            ExpectedOrder expected = List.copyOf(closedOrders).get(random.nextInt(closedOrders.size()));
            Order order = getOrder(expected);
            order.update().status((byte) OrdStatusValues.New);
            orders.reopenOrder(order);
            closedOrders.remove(expected);
            openOrdersById.put(expected.id(), expected);
        }
    }

    private void cancelSide(long symbol) {
        byte side = chooseSide();
        SideIndex index = orders.getSideIndex();
        List<Long> ids = new ArrayList<>();
        index.detachLists(symbol, side, id -> true).forEachLong(list -> {
            while (!index.isEmpty(list)) {
                ids.add(index.removeOldestOrder(list));
            }
            index.freeList(list);
        });

        List<ExpectedOrder> covered = openOrdersById.values().stream()
                .filter(order -> SideIndex.coversSide(side, order.side()))
                .filter(order -> symbol == Symbols.ALL || order.getSymbol() == symbol)
                .toList();
        assertThat(ids.stream().sorted().toList())
                .isEqualTo(covered.stream().map(ExpectedOrder::id).toList());
        covered.forEach(this::closeOrder);
    }

    private void applyNotice(long lastSurvivingSequence) {
        int partition = random.nextInt(PARTITION_COUNT);
        List<Long> expectedIds = openOrdersById.tailMap(lastSurvivingSequence, false).values().stream()
                .filter(order -> order.getPartition() == partition)
                .map(ExpectedOrder::id)
                .toList();
        List<Long> ids = new ArrayList<>();

        orders.forEachOpenOrderAcceptedAfter(partition, lastSurvivingSequence, order -> {
            long id = order.read().firstOrderId();
            ids.add(id);
            closeOrder(requireNonNull(openOrdersById.get(id), "the notice covers no order with this ID"));
        });

        assertThat(ids).isEqualTo(expectedIds);
    }

    private void restoreSnapshot() throws IOException {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(snapshot);
        arena.writeTo(output);
        orders.writeTo(output);
        clOrdIds.writeTo(output);
        arena.close();
        arena = new Arena();
        orders = new OrderTable(arena, HASH_SEED, MAX_CLOSED_COUNT);
        clOrdIds = new ClOrdIdSet(arena, HASH_SEED);
        DataInputStream input = new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray()));
        arena.readFrom(input);
        orders.readFrom(input);
        clOrdIds.readFrom(input);
    }

    private void assertSameOrders() {
        TreeMap<Long, ExpectedOrder> heldOrdersById = new TreeMap<>(openOrdersById);
        closedOrders.forEach(order -> heldOrdersById.put(order.id(), order));
        List<Long> scannedIds = new ArrayList<>();
        long cursor = 0;
        do {
            cursor = orders.scanFirstOrderIds(cursor, scannedIds::add);
        } while (cursor != 0);
        assertThat(scannedIds.stream().sorted().toList()).isEqualTo(List.copyOf(heldOrdersById.keySet()));
        for (ExpectedOrder expected : heldOrdersById.values()) {
            assertThat(getOrder(expected).read().symbol()).isEqualTo(expected.getSymbol());
            assertThat(getOrder(expected).isOpen()).isEqualTo(openOrdersById.containsKey(expected.id()));
            assertThat(listFoundIds(expected))
                    .hasSize(expected.aliases().size() + 2)
                    .containsOnly(expected.id());
        }
        for (ExpectedOrder expected : removedOrders) {
            assertThat(listFoundIds(expected)).isEmpty();
            for (String alias : expected.aliases()) {
                Order restored = Order.createDetached();
                orders.getFinalStates().copyTo(selectClOrdId(alias).findKey(), restored.update());
                assertThat((char) restored.read().status()).isEqualTo(OrdStatusValues.Canceled);
            }
        }
    }

    /** Returns the first order ID that each key of {@code expected} finds. */
    private List<Long> listFoundIds(ExpectedOrder expected) {
        List<Supplier<@Nullable Order>> lookups = new ArrayList<>();
        lookups.add(() -> orders.findByFirstOrderId(expected.id()));
        lookups.add(() -> orders.findByOrderId(expected.getExchangeOrderId()));
        expected.aliases()
                .forEach(alias -> lookups.add(
                        () -> orders.findByAlias(selectClOrdId(alias).findKey())));
        return lookups.stream()
                .map(Supplier::get)
                .filter(Objects::nonNull)
                .map(order -> order.read().firstOrderId())
                .toList();
    }

    private ClOrdIdSet selectClOrdId(String clOrdId) {
        clOrdIds.select(
                new UnsafeBuffer(Arrays.copyOf(clOrdId.getBytes(ISO_8859_1), FixOrderDecoder.clOrdIdLength())), 0);
        return clOrdIds;
    }

    private Order getOrder(ExpectedOrder expected) {
        return requireNonNull(orders.findByFirstOrderId(expected.id()));
    }

    private ExpectedOrder getRandomOpenOrder() {
        return openOrdersById
                .ceilingEntry(random.nextLong(openOrdersById.lastKey() + 1))
                .getValue();
    }

    private byte chooseSide() {
        return (byte) SIDES.charAt(random.nextInt(SIDES.length()));
    }
}
