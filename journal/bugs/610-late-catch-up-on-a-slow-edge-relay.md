# Bug 610: subscribers of a slow edge relay catch up late

Status: fixed.

**Symptom.** Two runs with 250,000 subscribers on small virtual machines had 499 and, with injected faults, 4,677 violations of `FEED_CATCH_UP`. No book was wrong, or old without a stale mark.
Of six subscribers that the checker listed, four had started on an edge relay whose host lost 1.6 to 2.0 of its 4 cores on average, and over 3 at times. The unlisted cases were not examined.

**Cause.** A subscriber left a silent relay within the second, but stayed with one that answered late: until it was a second late, and then for a random 0.5 to 4.5 s, which doubled after each attempt, also a successful one.
Meanwhile its catch-up took the relay's lag plus up to an interval, although other relays were current. In the simulator, lags of 600, 900 and 1,500 ms gave 714, 1,016 and 1,615 ms.
Edge relays report their machines' pauses, but only child relays [move for that](../feed-margin.md#a-parent-on-a-slow-machine).

**Not explained.** The other two listed subscribers had started on a healthy relay, while their own host lost 1.5 to 2.7 cores. The checker's allowance covers only the time for which their thread left sockets unread.

**A wrong guess.** In the first run, 20 of 72 load processes ended with 10 to 750 `lagging_books`, mostly multiples of ten, which suggested subscribers that never recover. But that count includes stale books, and a silence marks all ten.
The three highest counts were those of the processes of one relay, whose host lost 1.4 to 1.8 cores in the last seconds. The others probably had a few subscribers that had moved to it; the summaries do not name the relays.
In the second run, the processes of two relays that lost 1.9 to 2.9 cores at the end had 752 to 26,713.

A simulation of stalling subscribers found none that stays behind. After each of 232 periods with relays' pauses of up to 1.2 s, some with loss and subscribers' pauses, all were current within 600 ms.

**Fix.** A relay that lags while another of its tier does not [requests the move](../feed-catch-up.md) in its status, and the library then moves within 0.7 s, whatever its earlier attempts.

**Test.** `CatchUpTest.shouldCatchUpWithinASecondWhileOnlyItsOwnRelayLags`, which delays the relay's input, because the simulator charges no CPU time for sending datagrams. `FreshnessTest.shouldLeaveEachOfSeveralLaggingRelaysAsSoon`.

**Cost.** A lagging relay's subscribers reach the others within 0.7 s instead of 4 s, a third of the rate after its death.
A lag under a second is [bug 1102](1102-no-move-below-a-second-of-lag.md), and what remains with 250,000 subscribers is [bug 1107](1107-late-until-the-move.md). Released libraries move as before.
