# Bug 1101: a slow reader is late when its relay freezes as the load eases

Status: fixed.

**Found by.** A benchmark, and then the simulator.

**Symptom.** A reader of ten long books at 5 kB/s needed over a second, with TCP or after one lost datagram.

**Cause.** It asked the next relay for its books in a fixed order, so the one that it lacked could come last. And a single lost datagram in the last minute delayed its failover by 150 ms.

**Fix.** It asks for the oldest books first. The delay needs a loss of over 5% of the last 64 datagrams.
In simulation the order took the longest catch-up from 840 to 751 ms, and after a loss from 1,007 to 908. The loss rate took the latter to 758. Over TCP it is 955 ms.

**Test.** `FrozenRelayTest.shouldLetASlowReaderCatchUpWithinTheLimit`.

**Cost.** At a loss rate of up to 5%, a subscriber leaves a relay that pauses for 450 ms instead of 600.
