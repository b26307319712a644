package com.wakefield.wex.simulator;

import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.simulator.LedgerMember.StreamKey;
import com.wakefield.wex.transport.disk.Disk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The promises to {@link LedgerMember}s that hold although saved entries are lost. */
public final class LedgerChecker {
    private final Map<String, String> eventsById = new HashMap<>();

    /** Throws if another event has had the match ID or the exchange order ID of {@code report}. */
    public void checkIdsAreUnique(ReportDecoder report) {
        if (report.reportType() == ReportType.FILLED) {
            checkIdIsUnique("match ID " + report.matchId(), report);
        } else if (report.reportType() == ReportType.ACCEPTED) {
            checkIdIsUnique("exchange order ID " + report.exchangeOrderId(), report);
        }
    }

    /** Throws unless each member has exactly the reports of the journals on {@code disks}, one for each partition. */
    public static void compareLedgers(List<LedgerMember> members, List<? extends Disk> disks, LogSizes sizes) {
        Map<StreamKey, NavigableMap<Long, String>> expected = new HashMap<>();
        Frame input = new Frame();
        for (Disk disk : disks) {
            ReferenceExchange exchange = new ReferenceExchange(report -> expected.computeIfAbsent(
                            new StreamKey(report.session(), report.partition()), unused -> new TreeMap<>())
                    .put(report.reportSequence(), report.toString()));
            try (JournalReader reader = new JournalReader(disk, sizes)) {
                for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                    entry.forEachInput(input, exchange);
                }
            }
        }
        for (LedgerMember member : members) {
            member.getReportsByStream().forEach((stream, reports) -> {
                if (!reports.equals(expected.getOrDefault(stream, new TreeMap<>()))) {
                    throw new AssertionError(member + " has other reports than the journal in " + stream);
                }
            });
        }
    }

    private void checkIdIsUnique(String id, ReportDecoder report) {
        String event = report.symbol() + " " + report.symbolSequence() + " " + report.timestampNs();
        if (!eventsById.computeIfAbsent(id, unused -> event).equals(event)) {
            throw new AssertionError(id + " was used again: " + report);
        }
    }
}
