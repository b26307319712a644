package com.wakefield.wex.admin.inquiry;

import java.util.List;

/**
 * One page of the answer to an {@link OrderQuery}, oldest first.
 *
 * @param nextCursor where the search continues. After the last page of a FIX session, that finds later messages
 * @param knownSinceNs the node has no record of events before this time; 0 if it has the whole day
 * @param searchedUntilNs if not 0, the order had reached its present state by this time, and the search ended there
 * @param firstLoginNs when the session first logged in to this partition: {@link #NO_LOGIN} if it has not, and 0 if
 *     that is unknown
 */
public record OrderEvents(
        List<OrderEvent> events,
        long nextCursor,
        boolean complete,
        long knownSinceNs,
        long searchedUntilNs,
        long firstLoginNs) {
    public static final long NO_LOGIN = Long.MAX_VALUE;

    public static OrderEvents createPage(List<OrderEvent> events, long nextCursor, boolean complete) {
        return new OrderEvents(events, nextCursor, complete, 0, 0, 0);
    }

    public OrderEvents withFirstLoginNs(long timeNs) {
        return new OrderEvents(events, nextCursor, complete, knownSinceNs, searchedUntilNs, timeNs);
    }
}
