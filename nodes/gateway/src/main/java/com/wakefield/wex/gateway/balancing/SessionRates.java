package com.wakefield.wex.gateway.balancing;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** The requests that each session has sent since a recent start, by which a gateway's load can be divided. */
final class SessionRates {
    private final Map<Integer, Long> startCountsBySession;

    /** {@code startCountsBySession} has each session's total number of requests now. */
    SessionRates(Map<Integer, Long> startCountsBySession) {
        this.startCountsBySession = startCountsBySession;
    }

    /**
     * Returns sessions with at most about {@code share} of the requests. A small session costs more per request than a
     * large one, so each size contributes that share.
     */
    BitSet selectSessions(Map<Integer, Long> countsBySession, double share) {
        Map<Integer, Long> recentCounts = new HashMap<>();
        countsBySession.forEach((session, count) ->
                recentCounts.put(session, Math.max(0, count - startCountsBySession.getOrDefault(session, 0L))));
        BitSet sessions = new BitSet();
        long totalCount = 0;
        long selectedCount = 0;
        for (Map.Entry<Integer, Long> entry : recentCounts.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList()) {
            totalCount += entry.getValue();
            if (entry.getValue() > 0 && selectedCount + entry.getValue() / 2.0 < share * totalCount) {
                selectedCount += entry.getValue();
                sessions.set(entry.getKey());
            }
        }
        return sessions;
    }
}
