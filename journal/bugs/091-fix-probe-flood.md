# Bug 91: Connections without a Logon stall the FIX primary

Status: fixed.

**Found by.** An independent tester of bad input.

**Symptom.** 900 connections that sent proxy probes delayed answers by 4 s, or caused a failover.

**Cause.** Each probe cost a write, 1,170 for each read.

**Fix.** A peer is disconnected if it sends more probes than a proxy does, or an empty frame. That alone made it worse: the flood
reconnected, each closed connection stayed reachable from its canceled Logon timer for 15 s, and the primary ran out of heap. The timer now
releases its task.

**Test.** `ProxyFrameTest` and `TimerDisposalTest`.

**Cost.** None.
