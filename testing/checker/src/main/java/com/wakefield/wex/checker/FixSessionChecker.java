package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import org.agrona.collections.Long2LongHashMap;

/** Checks what a FIX gateway adds to the partitions' events: sequence numbers, and the order behind each ClOrdID. */
final class FixSessionChecker {
    private static final long NOT_OPEN = 0;

    private final int session;
    private final Findings findings;
    private final Long2LongHashMap exchangeOrderIdsByFirstId = new Long2LongHashMap(NOT_OPEN);

    /** Every lower number has been received or gap-filled. */
    private long firstMissingSeqNum = 1;

    private long highestSeqNum;

    FixSessionChecker(int session, Findings findings) {
        this.session = session;
        this.findings = findings;
    }

    void checkSeqNum(FixDelivery delivery, long msgSeqNum, long nextSeqNum) {
        boolean isValid = switch (delivery) {
            case LOGON -> msgSeqNum > highestSeqNum;
            case ORIGINAL -> msgSeqNum == highestSeqNum + 1;
            case RESENT -> msgSeqNum <= highestSeqNum + 1;
        };
        if (!isValid) {
            findings.addViolation(
                    Promise.FIX_SEQUENCE,
                    "session " + session + " received MsgSeqNum " + msgSeqNum + " after " + highestSeqNum);
        }
        highestSeqNum = Math.max(highestSeqNum, nextSeqNum - 1);
        if (msgSeqNum <= firstMissingSeqNum) {
            firstMissingSeqNum = Math.max(firstMissingSeqNum, nextSeqNum);
        }
    }

    void checkGapsFilled() {
        if (firstMissingSeqNum <= highestSeqNum) {
            findings.addViolation(
                    Promise.FIX_SEQUENCE,
                    "session " + session + " received MsgSeqNum " + highestSeqNum + ", but no resend of "
                            + firstMissingSeqNum);
        }
    }

    /** Checks a report of the session's own orders. Those entered before the history began are not followed. */
    void checkOrderState(ReportDecoder report) {
        long firstOrderId = report.firstOrderId();
        ReportType type = report.reportType();
        long exchangeOrderId = exchangeOrderIdsByFirstId.get(firstOrderId);
        if (exchangeOrderId == NOT_OPEN && type != ReportType.ACCEPTED) {
            return;
        }
        if (type == ReportType.NOT_OPEN) {
            findings.addViolation(
                    Promise.CANCEL_ADMISSION, describeOrder(firstOrderId) + " is open, but was reported as not open");
        } else if (StreamHasher.isEvent(report)) {
            if (!RequestTracker.isEffectOfOrderId(type) && report.exchangeOrderId() != exchangeOrderId) {
                findings.addViolation(
                        Promise.REQUEST_INTEGRITY,
                        describeOrder(firstOrderId) + " is exchange order " + exchangeOrderId + ", but got " + report);
            }
            if (report.leavesQuantity() == 0) {
                exchangeOrderIdsByFirstId.remove(firstOrderId);
            } else {
                exchangeOrderIdsByFirstId.put(firstOrderId, report.exchangeOrderId());
            }
        }
    }

    private String describeOrder(long firstOrderId) {
        return "order " + firstOrderId + " of session " + session;
    }
}
