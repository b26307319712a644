# Bug 22: checks are weaker than the promises

Status: fixed.

**Found by.** The [fourth review](../check-reviews.md#fourth-review) of changed checks.

**Symptom.** `wex check` allowed 255 ms for the 5 ms limit, and skipped FIX orders. System tests retried after `BUSY`, one without a bound.
FIX's `OverloadTest` ran unsynced. `wex chaos` had no stalling subscribers.

**Cause.** A client cannot tell a TCP retransmission from a wait in the exchange, and a paused test machine causes rightful `BUSY` replies.
A FIX history kept only whole seconds of TransactTime. A subscriber that resumes during an injected outage of a whole tier would be
judged late.

**Fix.** FIX orders are timed to the millisecond, and `SyncedOverloadTest` covers synced journals. `RecoverPartitionIT` allows ten attempts,
and `OrderIT` again compares a drop copy's `BUSY` reports.

The allowance for transit is 5 ms. A later order is no violation if the generator's own longest lag in the previous second covers it. That lag shows a crowded host,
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

**Excuses without a bound.** The [sixth review](../check-reviews.md#sixth-review) found three excuses that still ended in `Result: clean`: any pause of the
subscribers' thread, a generator's lag of up to 250 ms, and a default transit of 250 ms off loopback. Each shows only that the exchange may be innocent. So the
check has a third result, `INCONCLUSIVE`, with exit status 3, which `wex chaos` passes on.

| Case | Result |
|---|---|
| A feed limit is met only without the thread's pauses | Inconclusive. Release fbfc45e called it a violation |
| An order is over 10 ms late, within the lag or, off loopback, a retransmission | Counted under `Not checked:`, with the longest delay. Inconclusive above 100 orders and 1% |
| An order cannot be timed, behind a backlog or a disconnection | Counted under `Not checked:`. It was skipped silently |

A few such orders do not fail a check, because fbfc45e passes them and promises that `Not checked:` fails nothing. Four runs of 24,000 to 298,000 requests on four
oversubscribed CPUs had none, and 0.5 to 0.8 s of subscribers' pauses that made no book late.

The 250 ms are not derived from a measurement, because none that the generator has can judge one order. An answer's or a ping's round trip includes the
gateway's own wait, which is what the check must find. The host's retransmission counter names no connection, and misses a queue in the network.
Only the kernel's timestamps of acknowledged segments could, which needs native calls. So they now only separate a violation from an undecided order.

**The last excuses.** That left up to 100 or 1% of the orders up to 255 ms late in a clean check. With the [two limits](../two-order-limits.md), the client library states each order's deadline, which holds whatever
delays the order. The history records it, one later order is a violation, and no check is inconclusive. Only a FIX order whose arrival is unknown stays untimed, and is counted.

**Test.** `ChaosIT`, which now requires a clean check, `CheckAllowanceIT`, `FirstOrderIT`, and in `SequencingDelayTest`: `shouldNotExcuseOneLateOrderBecauseTheGeneratorLags` and
`shouldJudgeAnOrderByTheDeadlineThatItStatesEvenBehindABacklog`.

**Cost.** An earlier release's history that was clean only through the generator's lag now fails.
