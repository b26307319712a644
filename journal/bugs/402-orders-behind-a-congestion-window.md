# Bug 402: A surge without faults has a few late orders

Status: fixed.

**Symptom.** 2 of 4 checked surges had 3 and 6 orders that were sequenced over 10 ms after their write, with a small `queuedUs`.

**Cause.** While a gateway is paused, its kernel delays the acknowledgements of small segments, and the sender's congestion window fills after some 20 writes. The rest waits at the sender, and arrives just
after the gateway has emptied the socket, so it was dated as new. `ArrivalEstimator` expected that only behind 32 KiB.

With bare loopback sockets, 32 writes of 70 bytes left data at the sender in 17 of 20 trials, and 16 writes in none. On the third release, 30 pauses of the gateway for 25 ms gave 311 late orders, the worst after 27 ms with `queuedUs` 679;
up to 2,457 bytes were unsent when the gateway resumed. With writes of one size only there were none, so the first attempt to reproduce it failed. The surges' own histories are gone, so this is a cause with their signature.

**Fix.** After a wait of over 5 ms with 250 bytes or more, what follows within 2 ms keeps the same age. That covers clients without deadlines; the library's deadline does not depend on it.

**Test.** `ArrivalEstimatorTest.shouldKeepTheAgeOfWhatFollowsAFullCongestionWindowOnce`.

**Cost.** One further read of such a client can get `BUSY` after a pause that exceeds the deadline.

**Later check.** That fix was incomplete for a backlog that is read in slices; see [bug 494](494-fix-pause-after-read.md). With both fixes, the third release's generator, which states no deadlines, sent 1.5 million requests
while the gateway and the primary were stopped 161 times for 15 to 42 ms. None was late; the checker could not time 24,298. In surges without faults, sockets' bounds were [compared with true write times](1011-wait-before-a-links-write-not-counted.md#the-simulators-own-part) too.
