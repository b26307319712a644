package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.RunShard;
import com.wakefield.wex.checker.history.Futures;
import com.wakefield.wex.checker.history.History;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Checks recorded histories against every {@link Promise}; see docs/checking.md.
 *
 * <p>Each history and each journal is reduced to a digest, and the digests are compared. The stages can run on
 * different hosts. Each history and journal is one task of the executor; {@code Runnable::run} makes the check
 * single-threaded.
 */
public final class Checker {
    private Checker() {}

    /** Checks data that is all local. Without journals, the result says what could not be checked. */
    public static CheckResult check(
            List<? extends History> histories, List<ReplicaJournal> journals, Executor executor) {
        return check(Digest.EMPTY, histories, journals, 0, executor);
    }

    /**
     * Checks local data together with the digests in {@code remote}.
     *
     * @param transitAllowanceNs the cluster's, for histories of a format that does not record it
     */
    public static CheckResult check(
            Digest remote,
            List<? extends History> histories,
            List<ReplicaJournal> journals,
            long transitAllowanceNs,
            Executor executor) {
        Digest digest = remote.merge(computeDigest(remote, histories, journals, transitAllowanceNs, executor));
        Findings findings = new Findings();
        digest.histories().forEach(history -> findings.addViolations(history.violations()));
        findings.addOmission(
                "milliseconds in which subscribers' threads left sockets unread",
                TimeUnit.NANOSECONDS.toMillis(digest.histories().stream()
                        .mapToLong(HistoryDigest::pausedNs)
                        .sum()));
        findings.addUnreadData(
                "deadlines",
                "deadlines of orders whose arrival at the exchange is unknown",
                digest.histories().stream()
                        .mapToLong(history -> history.orderTiming().untimedCount())
                        .sum());
        findings.addOmission(
                "waits of cancels over " + CancelWaitChecker.MAX_WAIT_SECONDS
                        + " s, in which a partition or FIX shard may have been down",
                digest.histories().stream()
                        .mapToLong(HistoryDigest::unexplainedCancelWaitCount)
                        .sum());
        findings.addUnreadData("shards", "missing shards of a load run", RunShard.countMissingShards(digest.shards()));
        LateOrderVerifier.verifyOrders(digest, findings);
        DigestComparison comparison = new DigestComparison(digest, findings);
        comparison.compareReceivers();
        if (!digest.journals().isEmpty()) {
            comparison.compareJournals(new ReportDiffer(histories, journals));
        } else {
            findings.addOmission(
                    "durability, replica agreement and the order of journaled requests, which need the journals");
            findings.addOmission(
                    "matching in histories that were given only as digests",
                    remote.histories().size());
            findings.addUnreadData(
                    "feeds",
                    "feeds in histories that were given only as digests",
                    remote.histories().stream()
                            .mapToLong(history -> history.feeds().size())
                            .sum());
            findings.addOmission(
                    "answers to cancels that an earlier client may have sent during an auction",
                    digest.histories().stream()
                            .mapToLong(
                                    history -> history.presumedDeferredAnswers().size())
                            .sum());
            EventReplay.checkEvents(histories, digest.histories(), executor, findings);
        }
        return new CheckResult(digest, findings.getViolations(), findings.getOmissions(), findings.getUnreadParts());
    }

    /** Digests local data only. The journals' replays also check the feeds of the histories in {@code remote}. */
    public static Digest computeDigest(
            Digest remote,
            List<? extends History> histories,
            List<ReplicaJournal> journals,
            long transitAllowanceNs,
            Executor executor) {
        List<HistoryDigest> historyDigests = Futures.mapInParallel(
                histories, history -> HistoryDigester.computeDigest(history, transitAllowanceNs), executor);
        List<HistoryDigest> allHistories =
                remote.merge(new Digest(historyDigests, List.of())).histories();
        return new Digest(historyDigests, JournalDigester.computeDigests(journals, allHistories, executor));
    }
}
