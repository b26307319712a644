package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MemoryTest {
    private static final long SYMBOL = 1;
    private static final int ORDER_COUNT = 100_000;

    @AutoClose
    private final MatchingEngine engine = MatchingEngine.createWithoutReports();

    private final InputWriter inputs = new InputWriter(engine);
    private final OrderInputEncoder encoder = new OrderInputEncoder();
    private final Frame frame = new Frame().wrap(Frame.allocate(encoder), 0);

    @BeforeEach
    void startDay() {
        inputs.startDay(MarketRules.VERSION, ORDER_COUNT);
        inputs.listSymbol(SYMBOL);
    }

    @Test
    void shouldReuseTheMemoryOfOneSessionsReplacesForTheNextSession() {
        replaceAndCancelOrders(1);
        long initialNativeBytes = engine.getNativeMemoryBytes();
        long initialHeapBytes = getAllocatedHeapBytes();

        for (int session = 2; session <= 6; session++) {
            replaceAndCancelOrders(session);
        }

        assertThat(getAllocatedHeapBytes() - initialHeapBytes).isLessThan(5 * 4L * ORDER_COUNT);
        assertThat(engine.getNativeMemoryBytes()).isEqualTo(initialNativeBytes);
    }

    @Test
    void shouldFindReplacedOrdersAfterASnapshotWithoutHeapForEach() throws IOException {
        enterAndReplaceOrders(1);
        byte[] snapshot = Snapshots.write(engine);

        try (MatchingEngine restored = MatchingEngine.createWithoutReports()) {
            long initialHeapBytes = getAllocatedHeapBytes();
            Snapshots.read(restored, snapshot);
            assertThat(getAllocatedHeapBytes() - initialHeapBytes).isLessThan(8L * ORDER_COUNT);

            for (long latestId = 2L * ORDER_COUNT + 1; latestId <= 3L * ORDER_COUNT; latestId++) {
                encodeRequest(1, Action.CANCEL, SYMBOL)
                        .orderId(0)
                        .firstOrderId(latestId)
                        .quantity(0);
                restored.onInput(0, frame);
            }
            assertThat(restored.getRestingOrderCount()).isZero();
        }
    }

    @Test
    void shouldNotAllocateAListForEverySymbolInEverySession() {
        int symbolCount = 65_535;
        int sessionCount = 500;
        for (long symbol = 2; symbol <= symbolCount; symbol++) {
            inputs.listSymbol(symbol);
        }
        long initialBytes = engine.getNativeMemoryBytes();

        for (int session = 1; session <= sessionCount; session++) {
            inputs.addSession(session);
            encodeRequest(session, Action.ENTER, symbolCount - session).orderId(1);
            engine.onInput(0, frame);
        }

        assertThat(engine.getRestingOrderCount()).isEqualTo(sessionCount);
        assertThat(engine.getNativeMemoryBytes() - initialBytes)
                .isLessThan(MatchingEngine.MAX_DENSE_LIST_BYTES + (1 << 20));
    }

    private void replaceAndCancelOrders(int session) {
        enterAndReplaceOrders(session);
        encodeRequest(session, Action.MASS_CANCEL, SYMBOL).orderId(Long.MAX_VALUE);
        engine.onInput(0, frame);
        while (engine.hasUnfinishedMassCancel()) {
            inputs.continueMassCancel();
        }
        assertThat(engine.getRestingOrderCount()).isZero();
    }

    /** Replaces each order twice, in an order that differs from that of the first IDs. */
    private void enterAndReplaceOrders(int session) {
        inputs.addSession(session);
        for (long orderId = 1; orderId <= 3L * ORDER_COUNT; orderId++) {
            encodeRequest(session, orderId <= ORDER_COUNT ? Action.ENTER : Action.REPLACE, SYMBOL)
                    .orderId(orderId)
                    .firstOrderId(1 + orderId * 7_919 % ORDER_COUNT);
            engine.onInput(0, frame);
        }
    }

    private RequestEncoder encodeRequest(int session, Action action, long symbol) {
        return encoder.session(session)
                .loginNumber(1)
                .request()
                .action(action)
                .symbol(symbol)
                .side(Side.BUY)
                .price(1)
                .quantity(1);
    }

    private static long getAllocatedHeapBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }
}
