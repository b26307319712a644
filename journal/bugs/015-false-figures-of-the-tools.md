# Bug 15: `wex check` and `summary.json` report delays that did not occur

Status: fixed.

**Found by.** Independent testers of the promises, and `benchmarks/console-accuracy`.

**Symptom.** `wex check` raised `FEED_CATCH_UP` after a paused primary. `summary.json` gave catch-up times of 2.2 s where the histories show
0.5 s. With a gateway paused for 20 ms a second, the console had a p99 of 3 ms and the load generator one of 20 ms.

**Cause.** A primary that wakes writes entries before it steps down, so its gap did not end with a new epoch, and was no outage. The summary
counted from `changedSinceNs`, which is only a lower bound.

The third is a comparison of unlike figures. That pause of one of two gateways touches 1% of the requests, so the p99 of a 10 s window lies
at the edge of the slow ones. The benchmark set the median window against the whole run with its cold start; the same gateways' histograms
gave 14 and 16 ms for the whole run. In three runs on a warmed, crowded cluster, the gateways' share of answers slower than each bound from
8 to 50 ms was within an eighth of the generator's.

**Fix.** A gap is also an outage if only the old epoch's last 250 ms of entries follow it. An update that seems over a second late does not
count if the run's reports show that its oldest event came after the catch-up began. The console's label now says that its p99 leaves out
busy replies.

**Test.** `FeedPromisesTest`: `shouldCountAPauseAsAnOutageIfThePrimaryWroteAnEntryBeforeItSteppedDown`, and
`shouldKeepTheDeadlineIfThePrimaryWorkedAgainBeforeTheElection` for its limit. `FeedStatisticsTest`.

**Cost.** At first, any idle period that ended up to 250 ms before a primary's failure excused a late feed. Now a book of the partition that
stays current shows that it was only idle (`shouldKeepTheDeadlineInAnIdlePeriodBeforeAFailure`). The excuse remains while all its books are marked
stale, which neither a journal nor a history can tell from an outage. `Not checked:` therefore counts the deadlines that were met only after one.
A run with a late update reads its histories
once more.
