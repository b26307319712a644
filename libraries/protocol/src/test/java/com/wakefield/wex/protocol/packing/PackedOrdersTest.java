package com.wakefield.wex.protocol.packing;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.Capacity;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.ContinueInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;

class PackedOrdersTest {
    private static final String STORED_FRAME = "4300002d4a3e70492a2c0101286848c58ea2c0f131e0220241434d4568be15c8008008"
            + "18001358598ab85412802b0103a113065c4703e521020742524b2e419cf9e803";

    private static final String STORED_EXTENDED_FRAME =
            "4200002d4a3e70412a69002c0101286848c58ea2c0f131e0220241434d4568be15c801"
                    + "530746554e442d31370178000270412835000141434d4568be15c804014180";

    private final OrderPacker packer = new OrderPacker();

    @Property(tries = 500, seed = "20270108")
    void shouldPackEveryValueOfTheIntegersWithoutLoss(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<UnsafeBuffer> orders = new ArrayList<>();
        for (int count = random.nextInt(1, 300); count > 0; count--) {
            UnsafeBuffer order = createRandomOrder(random);
            int previousLength = packer.getLength();
            assertThat(packer.tryAdd(new Frame().wrap(order, 0))).isTrue();
            assertThat(packer.getLength() - previousLength).isLessThan(order.capacity());
            orders.add(order);
        }
        String frame = formatHex(packer.finishFrame());

        assertThat(readEntry(frame)).isEqualTo(formatHex(orders));
    }

    @Property(tries = 200, seed = "20270109")
    void shouldRefuseOrRestoreAnOrderWithAnyBitInverted(@ForAll long seed) {
        UnsafeBuffer order = createRandomOrder(new SplittableRandom(seed));
        for (int bit = Frame.HEADER_LENGTH * Byte.SIZE; bit < order.capacity() * Byte.SIZE; bit++) {
            UnsafeBuffer changed = new UnsafeBuffer(order.byteArray().clone());
            changed.byteArray()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

            if (packer.tryAdd(new Frame().wrap(changed, 0))) {
                assertThat(readEntry(formatHex(packer.finishFrame()))).isEqualTo(formatHex(List.of(changed)));
            }
            assertThat(packer.isEmpty()).isTrue();
        }
    }

    @Property(tries = 500, seed = "20270110")
    void shouldPackAttributesAndAnyTimeInForceAmongPlainOrders(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int accountCount = random.nextBoolean() ? 3 : 400;
        for (int frameCount = 0; frameCount < 2; frameCount++) {
            List<UnsafeBuffer> orders = new ArrayList<>();
            for (int count = random.nextInt(1, 250); count > 0; count--) {
                UnsafeBuffer order = createRandomOrder(random);
                order.putByte(PackedOrders.TIME_IN_FORCE, (byte) random.nextInt(random.nextInt(4) == 0 ? 256 : 4));
                order = addAttributes(
                        order, random.nextInt(4) == 0 ? Attributes.NONE : drawAttributes(random, accountCount));
                int previousLength = packer.getLength();

                assertThat(packer.tryAdd(new Frame().wrap(order, 0))).isTrue();

                assertThat(packer.getLength() - previousLength).isLessThan(order.capacity());
                orders.add(order);
            }
            assertThat(readEntry(formatHex(packer.finishFrame()))).isEqualTo(formatHex(orders));
        }
    }

    @Example
    void shouldKeepTheExtendedFormatWithAnIndexForARepeatedAccount() {
        createExtendedOrders().forEach(order -> packer.tryAdd(new Frame().wrap(order, 0)));

        assertThat(formatHex(packer.finishFrame())).isEqualTo(STORED_EXTENDED_FRAME);
        assertThat(readEntry(STORED_EXTENDED_FRAME)).isEqualTo(formatHex(createExtendedOrders()));
    }

    @Example
    void shouldReadOrRefuseAnExtendedFrameWithAnyBitInverted() {
        byte[] frame = HexFormat.of().parseHex(STORED_EXTENDED_FRAME);
        for (int bit = Frame.HEADER_LENGTH * Byte.SIZE; bit < frame.length * Byte.SIZE; bit++) {
            byte[] changed = frame.clone();
            changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

            Throwable failure = catchThrowable(() -> readEntry(HexFormat.of().formatHex(changed)));

            if (failure != null) {
                assertThat(failure).isInstanceOf(ProtocolException.class);
            }
        }
    }

    @Example
    void shouldKeepTheStoredFormat() {
        createTypicalOrders().forEach(order -> packer.tryAdd(new Frame().wrap(order, 0)));

        assertThat(formatHex(packer.finishFrame())).isEqualTo(STORED_FRAME);
        assertThat(readEntry(STORED_FRAME)).isEqualTo(formatHex(createTypicalOrders()));
    }

    @Example
    void shouldReadEachFrameOfAnEntryByItself() {
        UnsafeBuffer otherInput = Frame.allocate(new ContinueInputEncoder());
        assertThat(packer.tryAdd(new Frame().wrap(otherInput, 0))).isFalse();
        List<UnsafeBuffer> inputs = new ArrayList<>(createTypicalOrders());
        inputs.add(otherInput);
        inputs.addAll(createTypicalOrders());

        assertThat(readEntry(STORED_FRAME + formatHex(new Frame().wrap(otherInput, 0)) + STORED_FRAME))
                .isEqualTo(formatHex(inputs));
    }

    @Example
    void shouldRefuseAFrameThatEndsInsideAnOrder() {
        int length = STORED_FRAME.length() / 2 - 1;
        String truncatedFrame = HexFormat.of().toHexDigits((byte) length) + STORED_FRAME.substring(2, 2 * length);

        assertThatThrownBy(() -> readEntry(truncatedFrame))
                .isInstanceOf(ProtocolException.class)
                .hasMessage("PackedOrdersInput has length " + length + ", expected at least " + (length + 1));
    }

    private static List<UnsafeBuffer> createTypicalOrders() {
        OrderInputEncoder input = new OrderInputEncoder();
        UnsafeBuffer enter = Frame.allocate(input);
        input.session(300)
                .loginNumber(1)
                .queuedUs(40)
                .request()
                .requestId(1_799_434_690_829_132_853L)
                .orderId(70_000)
                .symbol(Symbols.encode("ACME"))
                .price(1_425_000)
                .quantity(200)
                .action(Action.ENTER)
                .side(Side.SELL)
                .timeInForce(TimeInForce.IOC)
                .flags((short) 5);
        UnsafeBuffer cancel = Frame.allocate(input);
        input.session(300)
                .loginNumber(1)
                .queuedUs(40)
                .highestSentOrderId(70_000)
                .request()
                .requestId(1_799_434_690_829_132_854L)
                .firstOrderId(69_990)
                .symbol(Symbols.encode("XY"))
                .action(Action.CANCEL);
        UnsafeBuffer replace = Frame.allocate(input);
        input.session(7)
                .loginNumber(2)
                .queuedUs(5_001)
                .expired(BooleanType.TRUE)
                .request()
                .requestId(1_799_434_690_856_636_986L)
                .orderId(125)
                .firstOrderId(121)
                .symbol(Symbols.encode("BRK.A"))
                .price(63_900)
                .quantity(1_000)
                .action(Action.REPLACE);
        return List.of(enter, cancel, replace);
    }

    private static List<UnsafeBuffer> createExtendedOrders() {
        Attributes account = Attributes.NONE.withAccount("FUND-17");
        UnsafeBuffer enter = createTypicalOrders().get(0);
        UnsafeBuffer first =
                addAttributes(enter, account.withShortSale(ShortSale.SHORT).withTag("x"));
        enter.putByte(PackedOrders.TIME_IN_FORCE, (byte) 4);
        return List.of(first, addAttributes(enter, account.withCapacity(Capacity.AGENCY)));
    }

    private static UnsafeBuffer addAttributes(UnsafeBuffer order, Attributes attributes) {
        UnsafeBuffer frame = Frame.allocate(new OrderInputEncoder(), attributes.toByteArray());
        frame.putBytes(Frame.HEADER_LENGTH, order, Frame.HEADER_LENGTH, OrderInputEncoder.BLOCK_LENGTH);
        return frame;
    }

    private static Attributes drawAttributes(SplittableRandom random, int accountCount) {
        int account = random.nextInt(accountCount);
        return Attributes.NONE
                .withShortSale(ShortSale.values()[random.nextInt(ShortSale.values().length)])
                .withCapacity(Capacity.values()[random.nextInt(Capacity.values().length)])
                .withAccount(account == 0 ? "" : "A".repeat(account % 30) + account)
                .withTag("t".repeat(random.nextInt(Attribute.TAG.getMaxLength() + 1)));
    }

    private static UnsafeBuffer createRandomOrder(SplittableRandom random) {
        OrderInputEncoder input = new OrderInputEncoder();
        UnsafeBuffer order = Frame.allocate(input);
        Action action = List.of(Action.ENTER, Action.REPLACE, Action.CANCEL).get(random.nextInt(3));
        input.session((int) drawInteger(random))
                .loginNumber((int) drawInteger(random))
                .queuedUs((char) drawInteger(random))
                .knownDuplicate(Booleans.encode(random.nextBoolean()))
                .expired(Booleans.encode(random.nextBoolean()))
                .highestSentOrderId(action == Action.CANCEL ? drawInteger(random) : 0)
                .request()
                .requestId(drawInteger(random))
                .orderId(action == Action.CANCEL ? 0 : drawInteger(random))
                .firstOrderId(drawInteger(random))
                .symbol(drawInteger(random))
                .price((int) drawInteger(random))
                .quantity((int) drawInteger(random))
                .action(action)
                .flags((short) random.nextInt(8));
        for (int offset : new int[] {PackedOrders.SIDE, PackedOrders.ORDER_TYPE, PackedOrders.TIME_IN_FORCE}) {
            order.putByte(offset, (byte) random.nextInt(4));
        }
        return order;
    }

    /** Returns an extreme value, or one with any number of significant bits and either sign. */
    private static long drawInteger(SplittableRandom random) {
        long[] extremes = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE};
        return random.nextInt(4) == 0
                ? extremes[random.nextInt(extremes.length)]
                : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    /** The entry's buffer ends with its payload, so a read past the last frame fails. */
    private static List<String> readEntry(String payloadHex) {
        UnsafeBuffer entry =
                new UnsafeBuffer(HexFormat.of().parseHex("00".repeat(LogRecord.HEADER_LENGTH) + payloadHex));
        entry.putInt(LogRecord.LENGTH_OFFSET, entry.capacity(), LITTLE_ENDIAN);
        entry.putByte(LogRecord.VERSION_OFFSET, (byte) ProtocolVersion.CURRENT);
        List<String> inputs = new ArrayList<>();
        new LogRecord().wrap(entry, 0).forEachInput(new Frame(), (timestampNs, input) -> inputs.add(formatHex(input)));
        return inputs;
    }

    private static List<String> formatHex(List<UnsafeBuffer> frames) {
        return frames.stream()
                .map(frame -> formatHex(new Frame().wrap(frame, 0)))
                .toList();
    }

    private static String formatHex(Frame frame) {
        byte[] bytes = new byte[frame.getLength()];
        frame.getBuffer().getBytes(frame.getOffset(), bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
