# Bug 297: Wrong answers about the orders from before a loss of the journals

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** Before the replay ended, the cancel of an open order got "unknown order". After it, every replace got ReasonCode 105, and a
request could rename the order to an older ClOrdID.

**Cause.** The fix of bug 13 let ClOrdIDs name replayed orders, but answered from a table that was known to be incomplete. It compared a
replace with terms that reports lack, and stored whichever ClOrdID named the order first.

**Fix.** Such a cancel waits for the end of the replay, and a replace or status request gets 107. A replace is compared with what a report
shows: the order is a day order, and buys or sells. The order keeps no ClOrdID; only the answer repeats the one that its request has named.
The tester also repeated a mass cancel with a Side that had found no order. That had reached no partition, so its repeat is its first
effect; bug 13 lists this limit.

**Test.** `RestartedShardTest` and `HeldCancelTest`.

**Cost.** While a partition is down after such a loss, the cancel of an unknown order waits for it.
