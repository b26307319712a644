# Bug 22: checks are weaker than the promises

Status: open.

**Found by.** The [fourth review](../check-reviews.md#fourth-review) of changed checks.

**Symptom.** `wex check` allowed 255 ms for the 5 ms limit, and skipped FIX orders. System tests retried after `BUSY`, one without a bound.
FIX's `OverloadTest` ran unsynced. `wex chaos` had no stalling subscribers.

**Cause.** A client cannot tell a TCP retransmission from a wait in the exchange, and a paused test machine causes rightful `BUSY` replies.
A FIX history kept only whole seconds of TransactTime. A subscriber that resumes during an injected outage of a whole tier would be
judged late.

**Fix.** FIX orders are timed to the millisecond, and `SyncedOverloadTest` covers synced journals. `RecoverPartitionIT` allows ten attempts,
and `OrderIT` again compares a drop copy's `BUSY` reports.

On loopback, the allowance for transit is 5 ms plus the generator's own longest lag in the previous second. That lag shows a crowded host,
whose pauses a link can take for distance. A bound from the answers' times was rejected, because it would excuse the waits that the check
must find. These single runs were on three CPUs that other clusters shared, and count orders by their delay above the fastest:

| Runs | Timed orders | Over 5 ms | Over 6 | Over 8 | Over 10 |
|---|---|---|---|---|---|
| Native, steady and with a flood | 127,945 | 69 | 0 | 0 | 0 |
| Native surges, six of seven with a killed replica and a handover | 518,228 | 1,318 | 28 | 13 | 0 |
| FIX, steady, before bug 8's fix | 27,501 | 978 | 185 | 0 | 0 |

With 5 ms alone and before bug 8's fix, `wex chaos --scenario fix-failover` had eight FIX orders over 10 ms. With both changes, four runs were clean.

`FirstOrderIT` sends one order after each start, without a retry. A `BUSY` is excused only if the kernel shows that the event loops waited
2.5 ms for a CPU. Three accepted orders must come before three unexcused replies. It fails if the gateway dates orders 6 ms early. It does not
detect a missing warm-up: with `warm_up = false`, 9 of 11 first orders were accepted.

`wex chaos` has stalling subscribers. Their histories record the injected outages, which cancel only the deadlines that they interrupt.
Histories also record stale marks, and `wex check` requires an update or a mark within two seconds of an event, as the simulator does.

**Still open.** For a cluster that is not on loopback, the default stays 250 ms. Only the kernel's timestamps of acknowledged segments could
tell the network's delay from a wait; reading them needs native calls in the generator, which was not built.

**Test.** `FeedPromisesTest`, `ChaosIT`, `CheckAllowanceIT`, `FirstOrderIT`, `SequencingDelayTest.shouldTimeAFixOrderToTheMillisecond` and
`shouldAllowAsLongAsTheClientItselfWasPausedOnlyForASecond`. `SenderSettingsTest` is expected to fail.

**Cost.** None.
