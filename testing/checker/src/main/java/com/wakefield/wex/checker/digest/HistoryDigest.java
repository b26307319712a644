package com.wakefield.wex.checker.digest;

import java.util.List;

/**
 * The result of reading one history: the violations that it shows alone, and what must be compared with other data.
 *
 * @param id distinguishes histories with equal names from different hosts
 * @param pausedNs the total time for which the thread of its subscribers left sockets unread
 * @param feedEndNs when its subscribers last received a book or stopped reading, or 0
 * @param unexplainedCancelWaitCount the cancels that waited past their limit while their partition may have been down
 * @param presumedDeferredAnswers answers to cancels that it did not send, which an auction must have deferred
 */
public record HistoryDigest(
        String name,
        long id,
        long requestCount,
        long reportCount,
        long bookCount,
        long pausedNs,
        long feedEndNs,
        long unexplainedCancelWaitCount,
        OrderTiming orderTiming,
        List<ReportId> presumedDeferredAnswers,
        List<StreamDigest> streams,
        List<FeedDigest> feeds,
        List<Violations> violations) {}
