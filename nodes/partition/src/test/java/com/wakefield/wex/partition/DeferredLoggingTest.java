package com.wakefield.wex.partition;

import static com.wakefield.wex.partition.TestEntries.SYMBOL;
import static com.wakefield.wex.partition.TestEntries.createEntry;
import static com.wakefield.wex.partition.TestEntries.createFirstEntry;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.partition.reports.LiveFrameCache;
import com.wakefield.wex.partition.reports.SessionFrameEncoder;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.log.OutputAppender;
import com.wakefield.wex.transport.FatalException;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeferredLoggingTest {
    private static final int SESSION_COUNT = 3;

    @AutoClose
    private final PartitionState immediate = new PartitionState(null);

    @AutoClose
    private final PartitionState deferred = new PartitionState(null);

    private final LiveFrameCache cache = deferred.createFrameCache(0);
    private final RecordedOutput immediateOutput = new RecordedOutput();
    private final RecordedOutput deferredOutput = new RecordedOutput();
    private final SplittableRandom random = new SplittableRandom(1);
    private long orderId;

    private static final class RecordedOutput implements OutputAppender {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private boolean failsOnce;

        @Override
        public long append(DirectBuffer payload, int offset, int length) {
            if (failsOnce) {
                failsOnce = false;
                throw new IllegalStateException("the write has failed");
            }
            byte[] record = new byte[length];
            payload.getBytes(offset, record);
            bytes.writeBytes(record);
            return bytes.size() - length;
        }
    }

    @BeforeEach
    void startDay() {
        applyEntry(createFirstEntry(SESSION_COUNT));
    }

    @Test
    void shouldLogTheSameBytesWheneverTheReportsAreLogged() throws IOException {
        for (int index = 0; index < 1_000; index++) {
            applyOrders(random.nextInt(150));
            addOtherFrames(random.nextInt(3));
            for (int count = index < 500 ? random.nextInt(8) : 0; count > 0; count--) {
                cache.logBatch();
            }
        }

        assertThat(writeSnapshot(deferred)).isEqualTo(writeSnapshot(immediate));
        assertThat(deferredOutput.bytes.toByteArray()).isEqualTo(immediateOutput.bytes.toByteArray());
    }

    @Test
    void shouldDeferTheReportsOfABurstButNotOfALastingOverload() {
        for (int index = 0; index < 50; index++) {
            applyOrders(100);
        }
        assertThat(deferredOutput.bytes.size()).isZero();
        assertThat(deferred.hasDeferredOutput()).isTrue();

        for (int index = 0; index < 500; index++) {
            applyOrders(100);
        }
        assertThat(deferredOutput.bytes.size()).isGreaterThan(immediateOutput.bytes.size() / 2);
    }

    @Test
    void shouldLogReportsBeforeOtherFramesEvictThem() {
        applyOrders(100);
        applyOrders(100);
        applyOrders(100);

        addOtherFrames(200_000);

        assertThat(cache.hasAllFramesFrom(0)).isFalse();
        assertThat(deferredOutput.bytes.toByteArray()).isNotEmpty().isEqualTo(immediateOutput.bytes.toByteArray());
    }

    @Test
    void shouldLogAllReportsForEachReader() {
        applyOrders(150);
        applyOrders(150);
        assertThat(deferred.getReports(1).getSealedBlockCount())
                .isPositive()
                .isEqualTo(immediate.getReports(1).getSealedBlockCount());

        applyOrders(150);
        assertThat(deferred.getTradeLog().getReportCount())
                .isPositive()
                .isEqualTo(immediate.getTradeLog().getReportCount());

        applyOrders(150);
        assertThat(deferred.copyOpenBlock(1)).usingRecursiveComparison().isEqualTo(immediate.copyOpenBlock(1));
        assertThat(deferred.hasDeferredOutput()).isFalse();
    }

    /** A reader's caller may catch the first exception, and report it to an operator. */
    @Test
    void shouldFailForGoodAfterABatchIsHalfLogged() {
        applyOrders(150);
        applyOrders(150);
        deferredOutput.failsOnce = true;

        assertThatThrownBy(() -> deferred.getReports(1)).hasMessage("the write has failed");

        assertThat(deferred.hasDeferredOutput()).isTrue();
        assertThatThrownBy(() -> deferred.getReports(1)).isInstanceOf(FatalException.class);
    }

    private void addOtherFrames(int frameCount) {
        Frame frame = new SessionFrameEncoder().encodeClockStep(1, 1, 1);
        for (int index = 0; index < frameCount; index++) {
            cache.addFrame(orderId + 1, 1, frame);
        }
    }

    private void applyOrders(int orderCount) {
        LogRecord entry =
                createEntry(Stream.generate(this::encodeOrder).limit(orderCount).toList());
        // An entry at position 0 would start the trade log again.
        ((MutableDirectBuffer) entry.getBuffer()).putLong(LogRecord.POSITION_OFFSET, orderId + 1, LITTLE_ENDIAN);
        applyEntry(entry);
    }

    private void applyEntry(LogRecord entry) {
        immediate.apply(entry, immediateOutput);
        deferred.apply(entry, deferredOutput);
    }

    private static byte[] writeSnapshot(PartitionState state) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        state.writeSnapshot(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }

    private DirectBuffer encodeOrder() {
        OrderInputEncoder order = new OrderInputEncoder();
        DirectBuffer frame = Frame.allocate(order);
        order.session(1 + random.nextInt(SESSION_COUNT)).loginNumber(1);
        order.request()
                .action(Action.ENTER)
                .orderId(++orderId)
                .symbol(SYMBOL)
                .side(random.nextBoolean() ? Side.BUY : Side.SELL)
                .quantity(1)
                .price(Prices.UNITS_PER_DOLLAR);
        return frame;
    }
}
