package com.wakefield.wex.partition.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.partition.TestEntries;
import com.wakefield.wex.partition.reports.ReportBlock;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportSearchTest {
    private static final LogSizes SIZES = new LogSizes(16 << 20, 8 << 20);
    private static final String LOG_FILE_NAME = "output-0000000000000000.log";
    private static final String INDEX_FILE_NAME = "order-id-index.tmp";
    private static final int RANGE_LENGTH = 64 * 1024;
    private static final int SESSION_COUNT = 2;
    private static final int REQUEST_COUNT = 40_000;

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    @AutoClose
    private final PartitionState state = new PartitionState(null);

    private final SimulatedProcess process = simulation.startProcess("a");
    private final SimulatedDisk disk = process.getHost().getDisk("data");
    private final EventLoop loop = process.getLoop();
    private final OutputLog log = new OutputLog(loop, disk, SIZES, new BackgroundFailures(loop));
    private final OrderIdIndex emptyIndex = new OrderIdIndex(disk, RANGE_LENGTH, 0);
    private final OrderIdIndexer indexer = new OrderIdIndexer(loop, log, this::getJournalEndPosition, emptyIndex);
    private final SplittableRandom random = new SplittableRandom(1);
    private long journalBytesPerMicrosecond;

    @BeforeEach
    void startDay() {
        loop.createTimer(() -> log.poll(loop.getNowNs())).scheduleRepeating(1_000_000);
        state.apply(TestEntries.createFirstEntry(SESSION_COUNT), log);
    }

    @Test
    void shouldFindTheSameEventsAsAScanOfAllReports() {
        applyRandomRequests();
        waitForIndex();

        assertSearchesMatchScan();
    }

    @Test
    void shouldFindEveryEventWithADamagedOrDeletedIndex() {
        applyRandomRequests();
        waitForIndex();

        long fileLength = disk.openReadOnly(INDEX_FILE_NAME).orElseThrow().getSize();
        for (long offset = 0; offset < fileLength; offset += 2) {
            disk.flipBit(INDEX_FILE_NAME, offset, random.nextInt(Byte.SIZE));
        }
        assertSearchesMatchScan();

        disk.delete(INDEX_FILE_NAME);
        assertSearchesMatchScan();
    }

    @Test
    void shouldNotReadTheBlocksBetweenTheEventsOfALongLivedOrder() {
        for (long orderId = 1; orderId <= 2 * REQUEST_COUNT; orderId++) {
            applyRequest(1, Action.ENTER, orderId, 0, Side.BUY);
            if (orderId == 2 * REQUEST_COUNT - 10_000) {
                applyRequest(1, Action.CANCEL, 0, 1, Side.NONE);
            }
        }
        waitForIndex();

        disk.flipBit(LOG_FILE_NAME, log.getEndPosition() * 2 / 3, 0);

        assertThat(searchOrder(indexer.getIndex(), 1, 1))
                .extracting(OrderEvent::report)
                .containsExactly("accepted", "canceled");
        assertThatThrownBy(() -> searchOrder(emptyIndex, 1, 1)).hasMessageContaining("lacks a block");
    }

    @Test
    void shouldFindALateRefusalOfAnOrderThatThePartitionNeverAccepted() {
        for (long orderId = 2; orderId <= 20_000; orderId++) {
            applyRequest(1, Action.ENTER, orderId, 0, Side.BUY);
        }
        applyRequest(1, Action.CANCEL, 0, 1, Side.NONE);
        waitForIndex();

        OrderQuery query = new OrderQuery(2027_01_08, 1, 1, "", 0, Long.MAX_VALUE, false, 0);
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.OUTPUT, SIZES)) {
            assertThat(new ReportSearch(state, indexer.getIndex(), query)
                            .readPage(files)
                            .events())
                    .extracting(OrderEvent::report)
                    .containsExactly("not_open");
        }
    }

    @Test
    void shouldNotBuildTheIndexUntilASurgeHasEnded() {
        journalBytesPerMicrosecond = 30;
        simulation.runFor(Duration.ofSeconds(1));
        applyRandomRequests();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(indexer.getIndex().rangeCount()).isZero();

        journalBytesPerMicrosecond = 0;

        waitForIndex();
    }

    @Test
    void shouldContinueTheIndexOnceADamagedRecordIsRepaired() {
        journalBytesPerMicrosecond = 30;
        simulation.runFor(Duration.ofSeconds(1));
        applyRandomRequests();
        simulation.runFor(Duration.ofSeconds(1));
        long damagedOffset = log.getEndPosition() / 2;
        disk.flipBit(LOG_FILE_NAME, damagedOffset, 0);
        journalBytesPerMicrosecond = 0;
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(indexer.getIndex().getEndPosition()).isBetween(1L, damagedOffset);

        disk.flipBit(LOG_FILE_NAME, damagedOffset, 0);

        waitForIndex();
        assertSearchesMatchScan();
    }

    private long getJournalEndPosition() {
        return journalBytesPerMicrosecond * simulation.getNowNs() / 1_000;
    }

    /** Both sessions use the same IDs. A target may be closed, unknown, or named by the ID of a replace. */
    private void applyRandomRequests() {
        for (long orderId = 1; orderId <= REQUEST_COUNT; orderId++) {
            for (int session = 1; session <= SESSION_COUNT; session++) {
                long targetId = random.nextLong(1, orderId + 1);
                switch (random.nextInt(10)) {
                    case 0, 1 -> applyRequest(session, Action.CANCEL, 0, targetId, Side.NONE);
                    case 2, 3 -> applyRequest(session, Action.REPLACE, orderId, targetId, Side.NONE);
                    case 4 -> applyRequest(session, Action.ENTER, targetId, 0, Side.BUY);
                    case 5 -> applyRequest(session, Action.ENTER, orderId, 0, Side.SELL);
                    default -> applyRequest(session, Action.ENTER, orderId, 0, Side.BUY);
                }
            }
        }
    }

    private void applyRequest(int session, Action action, long orderId, long firstOrderId, Side side) {
        OrderInputEncoder input = new OrderInputEncoder();
        DirectBuffer frame = Frame.allocate(input);
        input.session(session).loginNumber(1);
        input.request()
                .action(action)
                .orderId(orderId)
                .firstOrderId(firstOrderId)
                .symbol(TestEntries.SYMBOL)
                .side(side)
                .quantity(action == Action.CANCEL ? 0 : random.nextInt(1, 4))
                .price(action == Action.CANCEL ? 0 : Prices.UNITS_PER_DOLLAR);
        state.apply(TestEntries.createEntry(List.of(frame)), log);
    }

    private void waitForIndex() {
        simulation.runUntil(
                () -> log.getWrittenPosition() == log.getEndPosition()
                        && indexer.getIndex().rangeCount() == log.getEndPosition() / RANGE_LENGTH,
                Duration.ofSeconds(30));
    }

    private void assertSearchesMatchScan() {
        for (int session = 1; session <= SESSION_COUNT; session++) {
            List<OrderEvent> allEvents = readAllEvents(session);
            for (int count = 0; count < 60; count++) {
                long orderId = random.nextLong(1, REQUEST_COUNT / 2);
                List<OrderEvent> expectedEvents = allEvents.stream()
                        .filter(event -> event.orderId() == orderId || event.firstOrderId() == orderId)
                        .toList();

                assertThat(searchOrder(indexer.getIndex(), session, orderId)).isEqualTo(expectedEvents);
            }
        }
    }

    private List<OrderEvent> readAllEvents(int session) {
        List<OrderEvent> events = new ArrayList<>();
        ReportListener listener = report -> events.add(OrderEvent.copyFrom(report));
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.OUTPUT, SIZES)) {
            state.getReports(session)
                    .readSealedBlocks(files, block -> block.decode(ReportBlock.createCodec(), listener));
        }
        state.copyOpenBlock(session).decode(ReportBlock.createCodec(), listener);
        return events;
    }

    /** An end time makes the search cover the whole day. */
    private List<OrderEvent> searchOrder(OrderIdIndex index, int session, long orderId) {
        OrderQuery query = new OrderQuery(2027_01_08, session, orderId, "", 0, Long.MAX_VALUE - 1, false, 0);
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.OUTPUT, SIZES)) {
            OrderEvents page = new ReportSearch(state, index, query).readPage(files);
            assertThat(page.complete()).isTrue();
            return page.events();
        }
    }
}
