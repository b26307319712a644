package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import org.agrona.collections.Long2LongHashMap;

/** Checks that one drop copy gets each symbol's events in order, across the sessions that it reads. */
final class DropCopyOrderChecker {
    private final int receivingSession;
    private final Findings findings;
    private final Long2LongHashMap lastSequencesBySymbol = new Long2LongHashMap(0);

    DropCopyOrderChecker(int receivingSession, Findings findings) {
        this.receivingSession = receivingSession;
        this.findings = findings;
    }

    void checkReport(ReportDecoder report) {
        long symbolSequence = switch (report.reportType()) {
            case ACCEPTED, REPLACED, CANCELED, FILLED, BROKEN -> report.symbolSequence();
            default -> 0;
        };
        if (symbolSequence == 0) {
            return;
        }
        long lastSequence = lastSequencesBySymbol.put(report.symbol(), symbolSequence);
        if (symbolSequence < lastSequence) {
            findings.addViolation(
                    Promise.EVENT_SEQUENCE,
                    "drop copy " + receivingSession + " received, after symbolSequence " + lastSequence + ": "
                            + report);
        }
    }
}
