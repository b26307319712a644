package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EngineLifecycleTest extends EngineFixture {
    @Test
    void shouldRefuseAJournalOfAnotherRulesVersion() {
        assertThatThrownBy(() -> inputs.startDay(99, 1)).hasMessageContaining("rulesVersion 99");
    }

    @Test
    void shouldRefuseAnUnknownInputType() {
        assertThatThrownBy(() -> inputs.send(new ReportEncoder(), report -> {})).isInstanceOf(ProtocolException.class);
    }

    @Test
    void shouldRefuseInputsAndSnapshotsAfterAnException() {
        assertThatThrownBy(() -> sendRequest(BUYER, Action.NULL_VAL, ACME, request -> request.orderId(1)))
                .isInstanceOf(ProtocolException.class);

        assertThatThrownBy(() -> enterBuy(2, 100, "10.00")).hasMessageContaining("half-applied");
        assertThatThrownBy(() -> Snapshots.write(engine)).hasMessageContaining("half-applied");
    }

    @Test
    void shouldReportAnInconsistentBook() {
        enterBuy(1, 100, "10.00");
        engine.validateInvariants();

        long bids = Book.getSide(engine.findBook(ACME).getAddress(), Request.BUY);
        BookSide.setBestKey(bids, BookSide.NO_KEY);

        assertThatThrownBy(engine::validateInvariants).hasMessageStartingWith("a side's best key is");
    }

    @Test
    void shouldScanEachOrderThatRestsThroughoutTheScan() {
        IntStream.rangeClosed(1, 5).forEach(orderId -> enterBuy(orderId, orderId, "10.00"));
        List<Integer> quantities = new ArrayList<>();
        OrderScanVisitor visitor = (listingIndex, id, side, price, quantity) -> quantities.add(quantity);

        int nextIndex = engine.scanOrders(0, 2, visitor);
        cancelBuy(4, 0);

        assertThat(engine.scanOrders(nextIndex, 10, visitor)).isEqualTo(-1);
        assertThat(quantities).containsExactly(1, 2, 3, 5);
    }

    @Test
    void shouldRefuseASnapshotOfAnotherFormatVersion() throws IOException {
        byte[] snapshot = Snapshots.write(engine);
        ByteBuffer.wrap(snapshot).putInt(99);

        assertThatThrownBy(() -> restoreSnapshot(snapshot)).hasMessageContaining("format version 99");
    }

    @Test
    void shouldRefuseEveryTruncatedSnapshot() throws IOException {
        enterBuy(1, 100, "10.00");
        byte[] snapshot = Snapshots.write(engine);

        for (int length = 0; length < snapshot.length; length++) {
            byte[] truncated = Arrays.copyOf(snapshot, length);
            assertThatThrownBy(() -> restoreSnapshot(truncated)).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void shouldResumeALostReportAtTheFirstRecoveryNoticeAfterIt() {
        sendInput(ControlInputs.encodeSessionRules(BUYER, new SessionRules(1, 0, 0, SelfTradePrevention.NONE)));
        enterBuy(1, 100, "10.00");
        sendInput(ControlInputs.encodeRecovery(1));
        sendInput(ControlInputs.encodeRecovery(2));

        assertThat(engine.getRestingOrderCount()).isZero();
        assertThat(LongStream.of(1, 2, 9, 100_000_000_004L, 100_000_000_009L, 200_000_000_006L)
                        .map(sequence -> engine.skipUnusedSequences(BUYER, sequence)))
                .containsExactly(
                        1L, 100_000_000_002L, 100_000_000_002L, 100_000_000_004L, 200_000_000_005L, 200_000_000_006L);
    }

    @Test
    void shouldRefuseToRestoreOverExistingState() {
        assertThatThrownBy(() -> Snapshots.read(engine, Snapshots.write(engine)))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void shouldReuseTheMemoryOfClosedOrdersAtOtherPrices() {
        enterAndSweepOrders(0);
        long expectedBytes = engine.getNativeMemoryBytes();

        IntStream.range(1, 10).forEach(this::enterAndSweepOrders);

        assertThat(engine.getNativeMemoryBytes()).isEqualTo(expectedBytes);
    }

    @Test
    void shouldNotGrowWithinItsReservedCapacity() {
        engine.reserveCapacity(MAX_OPEN_ORDERS);
        long expectedBytes = engine.getNativeMemoryBytes();

        enterAndSweepOrders(0);

        assertThat(engine.getNativeMemoryBytes()).isEqualTo(expectedBytes);
    }

    @Test
    void shouldNotTouchFreedMemoryAfterClosing() {
        enterBuy(1, 100, "10.00");

        engine.close();

        assertThat(engine.getNativeMemoryBytes()).isZero();
        assertThat(getLevels(Side.BUY)).isEmpty();
        assertThatThrownBy(() -> cancelBuy(1, 0)).hasMessageContaining("closed");
        assertThatThrownBy(() -> Snapshots.write(engine)).hasMessageContaining("closed");
    }

    private void enterAndSweepOrders(int round) {
        int orderCount = 5_000;
        IntStream.rangeClosed(round * orderCount + 1, (round + 1) * orderCount)
                .forEach(orderId -> enterBuy(orderId, 1, Integer.toString(orderId)));
        enterSell(round + 1, orderCount, "1.00");
    }

    private static void restoreSnapshot(byte[] snapshot) throws IOException {
        try (MatchingEngine restored = new MatchingEngine(report -> {})) {
            Snapshots.read(restored, snapshot);
        }
    }
}
