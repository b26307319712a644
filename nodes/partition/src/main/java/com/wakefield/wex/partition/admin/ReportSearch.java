package com.wakefield.wex.partition.admin;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.partition.reports.ReportBlock;
import com.wakefield.wex.partition.reports.SessionReports;
import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.OpenOrderDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.order.OpenOrderRecords;
import com.wakefield.wex.replication.segment.SegmentFiles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers an {@link OrderQuery} from one session's blocks of the output log. Times and new order IDs ascend, so a
 * binary search finds the first group of blocks. The {@link OrderIdIndex} excludes most later ones. The cursor is the
 * index of a group.
 */
public final class ReportSearch {
    /** Half a million reports, which take about half a second. */
    private static final int MAX_GROUPS_PER_PAGE = 128;

    private final OrderQuery query;
    private final OrderIdIndex orderIdIndex;
    private final SessionReports reports;
    private final ReportBlock openBlock;
    private final boolean hasMonotonicTimes;
    private final long firstLoginNs;
    private final @Nullable OpenOrderDecoder openOrder;
    private final DeltaCodec codec = ReportBlock.createCodec();
    private final List<OrderEvent> events = new ArrayList<>();
    private @Nullable BitSet rangesWithoutOrder;

    /** Of the reports read so far: the last timestamp, and the last ID that took effect. */
    private long lastTimeNs;

    private long lastNewOrderId;

    /** Whether the order may be in this partition. Its first report can precede a time range or a cursor. */
    private boolean isOrderKnown;

    /** Whether the reports so far include the order's last event. Only refusals and breaks can follow. */
    private boolean isOrderSettled;

    /** Copies what it needs of {@code state}, so that another thread can call {@link #readPage}. */
    public ReportSearch(PartitionState state, OrderIdIndex orderIdIndex, OrderQuery query) {
        this.query = query;
        this.orderIdIndex = orderIdIndex;
        this.isOrderKnown = query.fromNs() > 0 || query.cursor() > 0;
        this.reports = state.getReports(query.session()).copyIndex();
        this.openBlock = state.copyOpenBlock(query.session());
        this.hasMonotonicTimes = state.hasMonotonicTimes(query.session());
        this.firstLoginNs = state.getFirstLoginTimes().getTimeNs(query.session());
        OpenOrderRecords found = new OpenOrderRecords();
        state.getEngine().createOrderReader().findOrder(query.session(), query.orderId(), found);
        this.openOrder = found.getCount() == 0
                ? null
                : new Frame().wrap(found.getBuffer(), 0).decode(new OpenOrderDecoder());
    }

    /** This blocks. It throws an {@link OperationException} at a block that is damaged or missing. */
    public OrderEvents readPage(SegmentFiles files) {
        return readEvents(files).withFirstLoginNs(firstLoginNs);
    }

    private OrderEvents readEvents(SegmentFiles files) {
        int firstIndex =
                query.cursor() == 0 ? findFirstGroup(files) : (int) Math.min(query.cursor(), reports.getGroupCount());
        int readCount = 0;
        for (int index = firstIndex; index < reports.getGroupCount(); index++) {
            if (canSkipGroup(index)) {
                continue;
            }
            if (events.size() >= OrderQuery.PAGE_SIZE || readCount++ == MAX_GROUPS_PER_PAGE) {
                // Where the index ends early, reading the rest of a large session's day would take many seconds.
                return (isOrderSettled || isOrderAbsent()) && query.toNs() == Long.MAX_VALUE
                        ? new OrderEvents(events, index, true, 0, lastTimeNs, 0)
                        : OrderEvents.createPage(events, index, false);
            }
            readGroup(files, index, Integer.MAX_VALUE, this::collectReport);
            if (hasPassedLastMatch()) {
                return OrderEvents.createPage(events, index, true);
            }
        }
        openBlock.decode(codec, this::collectReport);
        return OrderEvents.createPage(events, reports.getGroupCount(), true);
    }

    /** Skips a group only if its last block proves that no match precedes it. */
    private int findFirstGroup(SegmentFiles files) {
        int lowIndex = 0;
        int highIndex = reports.getGroupCount();
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            lastNewOrderId = 0;
            readGroup(files, index, 1, this::trackProgress);
            if ((hasMonotonicTimes && lastTimeNs < query.fromNs())
                    || (lastNewOrderId != 0 && lastNewOrderId < query.orderId())) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        // That block can have matches after the report that proved it.
        lastNewOrderId = 0;
        return Math.max(0, lowIndex - 1);
    }

    /** The index lacks acceptances, so it applies only once the ID or a higher one has taken effect. */
    private boolean canSkipGroup(int index) {
        if (query.orderId() == 0 || lastNewOrderId < query.orderId()) {
            return false;
        }
        if (rangesWithoutOrder == null) {
            rangesWithoutOrder = orderIdIndex.findRangesWithoutOrder(query.session(), query.orderId());
        }
        return rangesWithoutOrder.nextClearBit(orderIdIndex.getRangeIndex(reports.getLastPosition(index - 1)))
                > orderIdIndex.getRangeIndex(reports.getLastPosition(index));
    }

    private boolean hasPassedLastMatch() {
        return hasMonotonicTimes && lastTimeNs > query.toNs();
    }

    /**
     * An order that is not known when a higher ID has taken effect is in another partition, or in none. A request that
     * names it can still be refused here.
     */
    private boolean isOrderAbsent() {
        return query.orderId() != 0 && lastNewOrderId > query.orderId() && !isOrderKnown;
    }

    private void readGroup(SegmentFiles files, int index, int maxBlockCount, ReportListener listener) {
        if (!reports.readGroup(files, index, maxBlockCount, block -> block.decode(codec, listener))) {
            throw new OperationException("the output log lacks a block of session " + query.session() + " in group "
                    + index + "; check that the archive is mounted, and run 'wex journal verify'");
        }
    }

    private void trackProgress(ReportDecoder report) {
        lastTimeNs = report.timestampNs();
        if (report.reportType() == ReportType.ACCEPTED || report.reportType() == ReportType.REPLACED) {
            lastNewOrderId = report.orderId();
        }
    }

    /** Under one ID, an order's open shares only fall. The caller looks up the ID of a replace again, by the first. */
    private boolean settlesOrder(ReportDecoder report) {
        if (report.symbolSequence() == 0) {
            return !isOrderKnown && openOrder == null && report.reportType() != ReportType.DUPLICATE;
        }
        return report.leavesQuantity() == 0
                || report.firstOrderId() != query.orderId()
                || (openOrder != null
                        && report.orderId() == openOrder.orderId()
                        && report.leavesQuantity() == openOrder.leavesQuantity());
    }

    private void collectReport(ReportDecoder report) {
        trackProgress(report);
        if (query.matchesIds(report.orderId(), report.firstOrderId())) {
            isOrderSettled |= query.orderId() != 0 && settlesOrder(report);
            isOrderKnown = true;
            if (query.matchesTime(report.timestampNs())) {
                events.add(OrderEvent.copyFrom(report));
            }
        }
    }
}
