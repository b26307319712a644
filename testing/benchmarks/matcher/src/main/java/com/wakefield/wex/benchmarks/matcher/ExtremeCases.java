package com.wakefield.wex.benchmarks.matcher;

import com.sun.management.ThreadMXBean;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times single inputs, and measures memory, where a typical order book implementation stalls or grows. */
@Command(
        name = "matcher-extremes",
        mixinStandardHelpOptions = true,
        description =
                "Prints the matcher's slowest inputs and bytes per resting order, for extreme books and requests.")
public final class ExtremeCases implements Runnable {
    private static final int ORDER_COUNT = 1_000_000;
    private static final int SWEPT_LEVEL_COUNT = 5_000;
    private static final int TICK_COUNT = 19_000_000;
    private static final long STALL_NS = 200_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    @Option(names = "--reserve", description = "Reserve capacity first, as a replica does.")
    private boolean reservesCapacity;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Histogram durationsNs = new Histogram(TimeUnit.MINUTES.toNanos(1), 3);
    private final List<String> rows = new ArrayList<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ExtremeCases()).execute(arguments));
    }

    @Override
    public void run() {
        // The first pass warms up the JIT compiler.
        runCases();
        rows.clear();
        runCases();
        System.out.printf(
                "%-38s %9s %8s %9s %9s %7s %11s %12s %9s%n",
                "case", "inputs", "p50 us", "p99.99 us", "max us", ">200 us", "heap alloc", "bytes/order", "total ms");
        rows.forEach(System.out::println);
    }

    private void runCases() {
        try (Market market = new Market(1, 1)) {
            market.measureInputs("empty input (the machine's noise)", () -> {
                for (int index = 0; index < 4 * ORDER_COUNT; index++) {
                    market.source.sendContinue();
                }
            });
        }
        measurePartitionGrowth(600);
        measurePartitionGrowth(2_400);
        measureBookGrowth("grow one level", 1, index -> 0);
        measureBookGrowth("grow one level, IDs 2^32 apart", 1L << Integer.SIZE, index -> 0);
        measureBookGrowth("grow 1M levels, ascending", 1, index -> index);
        measureBookGrowth("grow 1M sparse levels, descending", 1, index -> TICK_COUNT - 19 * index);
        measureBookGrowth("grow 1M random levels", 1, index -> random.nextInt(TICK_COUNT));
        try (Market market = new Market(2_000, 1)) {
            market.enterOrders(ORDER_COUNT, 1, index -> random.nextInt(200));
            market.measureInputs("mass cancel of 1M orders, per step", market::cancelAllOrders);
        }
        measureSweeps("sweep of 5,000 levels", TimeInForce.IOC);
        measureSweeps("fill-or-kill sweep of 5,000 levels", TimeInForce.FOK);
        measureOpening("opening of 4,000 books, 2M orders", 4_000, 40);
        measureOpening("opening of one book, 2M orders", 1, 40);
        measureOpening("opening of one book, 2M levels", 1, TICK_COUNT / 20);
    }

    /** Each buy is priced above every sell, so all orders trade. */
    private void measureOpening(String name, int symbolCount, int tickCount) {
        try (Market market = new Market(symbolCount, 600)) {
            market.collectOrders(2 * ORDER_COUNT, tickCount);
            market.measureInputs(name, market::runOpeningAuctions);
        }
    }

    private void measureSweeps(String name, TimeInForce timeInForce) {
        try (Market market = new Market(1, 600)) {
            market.enterOrders(ORDER_COUNT, 1, index -> random.nextInt(TICK_COUNT));
            market.measureInputs(name, () -> market.sweepAllOrders(timeInForce));
        }
    }

    private void measurePartitionGrowth(int sessionCount) {
        try (Market market = new Market(2_000, sessionCount)) {
            market.measureInputs(
                    "grow 2,000 books, " + sessionCount + " sessions",
                    () -> market.enterOrders(2 * ORDER_COUNT, 1, index -> random.nextInt(200)));
        }
    }

    private void measureBookGrowth(String name, long orderIdStride, IntUnaryOperator ticks) {
        try (Market market = new Market(1, 1)) {
            market.measureInputs(name, () -> market.enterOrders(ORDER_COUNT, orderIdStride, ticks));
        }
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /** An engine whose every input is timed. */
    private final class Market implements AutoCloseable {
        private final long initialHeapBytes = measureLiveHeapBytes();
        private final MatchingEngine engine = new MatchingEngine(report -> {});
        private final InputSource source = new InputSource(this::timeInput);
        private final int sessionCount;
        private long orderId;

        Market(int symbolCount, int sessionCount) {
            this.sessionCount = sessionCount;
            engine.reserveCapacity(reservesCapacity ? 2 * ORDER_COUNT : 0);
            InputSource.openMarket(engine, symbolCount, sessionCount);
        }

        void measureInputs(String name, Runnable inputs) {
            durationsNs.reset();
            long initialAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
            inputs.run();
            long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - initialAllocatedBytes;
            long liveBytes = engine.getNativeMemoryBytes() + measureLiveHeapBytes() - initialHeapBytes;
            int orderCount = engine.getRestingOrderCount();
            rows.add(String.format(
                    "%-38s %9d %8.2f %9.1f %9.1f %7d %11d %12s %9.0f",
                    name,
                    durationsNs.getTotalCount(),
                    durationsNs.getValueAtPercentile(50) / 1e3,
                    durationsNs.getValueAtPercentile(99.99) / 1e3,
                    durationsNs.getMaxValue() / 1e3,
                    durationsNs.getCountBetweenValues(STALL_NS, durationsNs.getHighestTrackableValue()),
                    allocatedBytes,
                    orderCount == 0 || reservesCapacity ? "-" : Long.toString(liveBytes / orderCount),
                    durationsNs.getMean() * durationsNs.getTotalCount() / 1e6));
        }

        void enterOrders(int count, long orderIdStride, IntUnaryOperator ticks) {
            for (int index = 0; index < count; index++) {
                orderId += orderIdStride;
                source.beginRequest(
                                1 + random.nextInt(sessionCount),
                                Action.ENTER,
                                1L + random.nextInt(engine.getBooks().size()))
                        .orderId(orderId)
                        .side(Side.SELL)
                        .quantity(1)
                        .price(Prices.UNITS_PER_DOLLAR + ticks.applyAsInt(index) * Prices.UNITS_PER_CENT);
                source.sendRequest();
            }
        }

        void collectOrders(int count, int tickCount) {
            source.sendInput(AuctionInputs.encodePreOpen());
            int middleTick = TICK_COUNT / 2;
            for (OrderBook book : engine.getBooks()) {
                source.sendInput(
                        ControlInputs.encodeReferencePrice(book.getSymbol(), middleTick * Prices.UNITS_PER_CENT));
            }
            for (int index = 0; index < count; index++) {
                boolean isBuy = random.nextBoolean();
                source.beginRequest(
                                1 + random.nextInt(sessionCount),
                                Action.ENTER,
                                1L + random.nextInt(engine.getBooks().size()))
                        .orderId(++orderId)
                        .side(isBuy ? Side.BUY : Side.SELL)
                        .quantity(100)
                        .price((middleTick + (isBuy ? 1 : -1) * random.nextInt(tickCount)) * Prices.UNITS_PER_CENT);
                source.sendRequest();
            }
        }

        void runOpeningAuctions() {
            source.sendInput(ControlInputs.encodeMarketHours(true));
            DirectBuffer step = AuctionInputs.encodeStep();
            while (engine.needsAuctionStep()) {
                source.sendInput(step);
            }
        }

        void cancelAllOrders() {
            source.beginRequest(1, Action.MASS_CANCEL, Symbols.ALL).orderId(++orderId);
            source.sendRequest();
            while (engine.hasUnfinishedMassCancel()) {
                source.sendContinue();
            }
        }

        void sweepAllOrders(TimeInForce timeInForce) {
            while (engine.getRestingOrderCount() > 0) {
                source.beginRequest(1, Action.ENTER, 1)
                        .orderId(++orderId)
                        .side(Side.BUY)
                        .quantity(SWEPT_LEVEL_COUNT)
                        .price(Prices.MAX_PRICE)
                        .timeInForce(timeInForce);
                source.sendRequest();
            }
        }

        @Override
        public void close() {
            engine.close();
        }

        private void timeInput(long timestampNs, Frame input) {
            long startNs = System.nanoTime();
            engine.onInput(timestampNs, input);
            durationsNs.recordValue(System.nanoTime() - startNs);
        }
    }
}
