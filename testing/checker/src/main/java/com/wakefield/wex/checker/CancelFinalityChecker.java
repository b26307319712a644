package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one session's cancels are final, from the order of its requests and of each partition's reports alone.
 * Request IDs increase in the order of sending.
 */
final class CancelFinalityChecker {
    private static final Set<Reason> EXCHANGE_REASONS =
            Set.of(Reason.KILL_SWITCH, Reason.DISCONNECTED, Reason.MARKET_CLOSED, Reason.PARTITION_RECOVERED);

    private final Findings findings;
    private final List<SentRequest> massCancels = new ArrayList<>();
    private final Int2ObjectHashMap<PartitionView> partitions = new Int2ObjectHashMap<>();

    /** The whole cancels that were answered without reaching a partition, by the ID of their target. */
    private final Long2ObjectHashMap<SentRequest> unsequencedCancels = new Long2ObjectHashMap<>();

    /** The request IDs of the mass cancels that were refused without reaching a partition. */
    private final LongHashSet refusedRequestIds = new LongHashSet();

    CancelFinalityChecker(Findings findings) {
        this.findings = findings;
    }

    void addRequest(SentRequest request) {
        if (request.isMassCancel()) {
            massCancels.add(request);
        }
    }

    /** Adds the answer to {@code request} that a gateway or the client library gave. */
    void addUnsequencedAnswer(SentRequest request) {
        if (request.isWholeCancel()) {
            unsequencedCancels.put(request.orderId, request);
        } else if (request.isMassCancel()) {
            refusedRequestIds.add(request.requestId);
        }
    }

    /** Checks the next report of a stream. {@code request} is the one that it answers, if this history sent that. */
    void checkReport(ReportDecoder report, @Nullable SentRequest request) {
        if (report.reportType() == ReportType.NOTICE) {
            // A recovery voids the last reports, and frees the order IDs of their requests.
            partitions.put(report.partition(), new PartitionView(massCancels.size()));
            return;
        }
        PartitionView partition = partitions.computeIfAbsent(report.partition(), unused -> new PartitionView(0));
        if (request != null) {
            partition.checkAnswer(report, request);
        }
        partition.checkEvent(report);
    }

    /** What the reports of one partition have shown so far. */
    private final class PartitionView {
        /** By symbol or {@link Symbols#ALL}, the highest first order ID that a sequenced mass cancel covers. */
        private final Long2LongHashMap coveredOrderIds = new Long2LongHashMap(0);

        /** The same for the mass cancels that have been answered. */
        private final Long2LongHashMap removedOrderIds = new Long2LongHashMap(0);

        /** By symbol or {@link Symbols#ALL}, the request IDs of the sequenced mass cancels that have no answer yet. */
        private final Long2ObjectHashMap<LongHashSet> runningRequestIds = new Long2ObjectHashMap<>();

        /** The first of {@link #massCancels} that this partition may not have sequenced yet. */
        private int nextMassCancelIndex;

        private @Nullable SentRequest lastAnsweredCancel;
        private long firstAcceptedOrderId = Long.MAX_VALUE;

        PartitionView(int nextMassCancelIndex) {
            this.nextMassCancelIndex = nextMassCancelIndex;
        }

        void checkAnswer(ReportDecoder answer, SentRequest request) {
            // A partition sequences a session's requests in order, and a mass cancel covers orders from then on.
            while (nextMassCancelIndex < massCancels.size()
                    && massCancels.get(nextMassCancelIndex).requestId <= request.requestId) {
                SentRequest massCancel = massCancels.get(nextMassCancelIndex++);
                if (massCancel != request || answer.reportType() == ReportType.MASS_CANCELED) {
                    startMassCancel(massCancel);
                }
            }
            if (request.isMassCancel()) {
                getRunningRequestIds(request.symbol).remove(request.requestId);
                if (answer.reportType() == ReportType.MASS_CANCELED) {
                    raiseBound(removedOrderIds, request.symbol, request.orderId - 1);
                }
            }
            if (request.isCancel()) {
                if (lastAnsweredCancel == null || request.requestId > lastAnsweredCancel.requestId) {
                    lastAnsweredCancel = request;
                }
            } else if (RequestTracker.isEffectOfOrderId(answer.reportType())) {
                firstAcceptedOrderId = Math.min(firstAcceptedOrderId, answer.orderId());
                checkNotSentBefore(request, lastAnsweredCancel);
                SentRequest cancel = unsequencedCancels.get(request.orderId);
                checkNotSentBefore(request, cancel != null && cancel.symbol == request.symbol ? cancel : null);
            }
        }

        void checkEvent(ReportDecoder report) {
            ReportType type = report.reportType();
            // An auction that was sequenced before a mass cancel still fills, but before that one's answer.
            Long2LongHashMap bounds = report.liquidity() == Liquidity.AUCTION ? removedOrderIds : coveredOrderIds;
            if (type == ReportType.CANCELED) {
                inferMassCancel(report);
            } else if ((type == ReportType.FILLED || type == ReportType.REPLACED) && isWithinBound(bounds, report)) {
                findings.addViolation(
                        Promise.CANCEL_FINALITY,
                        "order " + report.firstOrderId() + " of session " + report.session() + " was " + type
                                + " in report " + report.reportSequence() + " of partition " + report.partition()
                                + ", after a mass cancel had covered it");
            }
        }

        /** The first order that a mass cancel removes shows that it has been sequenced, long before its answer. */
        private void inferMassCancel(ReportDecoder canceled) {
            if (EXCHANGE_REASONS.contains(canceled.reason())) {
                raiseBound(coveredOrderIds, Symbols.ALL, canceled.firstOrderId());
            } else if (canceled.reason() == Reason.MASS_CANCEL && canceled.firstOrderId() >= firstAcceptedOrderId) {
                // No mass cancel of an earlier client covers an order that this one entered.
                while (nextMassCancelIndex < massCancels.size() && !isExplained(canceled)) {
                    startMassCancel(massCancels.get(nextMassCancelIndex++));
                }
            }
        }

        /** A mass cancel can also cover orders of earlier logins that are not below its own ID. */
        private boolean isExplained(ReportDecoder canceled) {
            return isWithinBound(coveredOrderIds, canceled)
                    || !getRunningRequestIds(Symbols.ALL).isEmpty()
                    || !getRunningRequestIds(canceled.symbol()).isEmpty();
        }

        private void startMassCancel(SentRequest massCancel) {
            if (!refusedRequestIds.contains(massCancel.requestId)) {
                getRunningRequestIds(massCancel.symbol).add(massCancel.requestId);
                raiseBound(coveredOrderIds, massCancel.symbol, Math.max(1, massCancel.orderId) - 1);
            }
        }

        private LongHashSet getRunningRequestIds(long symbol) {
            return runningRequestIds.computeIfAbsent(symbol, unused -> new LongHashSet());
        }

        private static void raiseBound(Long2LongHashMap bounds, long symbol, long maxFirstOrderId) {
            if (maxFirstOrderId > bounds.get(symbol)) {
                bounds.put(symbol, maxFirstOrderId);
            }
        }

        private static boolean isWithinBound(Long2LongHashMap bounds, ReportDecoder event) {
            return event.firstOrderId() <= Math.max(bounds.get(Symbols.ALL), bounds.get(event.symbol()));
        }

        private void checkNotSentBefore(SentRequest order, @Nullable SentRequest cancel) {
            if (cancel != null && order.firstCopy.requestId < cancel.requestId) {
                findings.addViolation(
                        Promise.CANCEL_FINALITY,
                        order.firstCopy + " took effect after the answer to the later " + cancel);
            }
        }
    }
}
