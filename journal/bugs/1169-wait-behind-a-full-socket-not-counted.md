# Bug 1169: a batch's wait behind a full socket is not counted

Status: open on links that compress, which have a round trip of 400 µs or more.

**Found by.** A review, confirmed in the simulator.

**Symptom.** A busy gateway's link to the primary was full. An order was accepted 18 ms after it was sent, with a `queuedUs` of 941. Its deadline held.

**Cause.** A batch's `InputTime` stated its wait until the first attempt to write it. The primary emptied its socket between the gateway's writes, so it took the rest for a delay of the network.

**Fix.** The gateway completes the message again before each write, until the socket has taken it.

**What remains.** A compressed message cannot be changed. Two other designs were compared by reading. A flag for a batch that follows another misses the first batch of a write.
Dating every batch by its stated write time would count the network's jitter as a queue, on exactly those links. Compressing only what the socket will take needs its free space, which Java does not expose.

**Test.** `DeadlineTest.shouldCountTheGatewaysWorkForABatchBehindAFullSocket`. `shouldCountTheGatewaysWorkForACompressedBatchBehindAFullSocket` is expected to fail.

**Cost.** One more pass over a queue of usually one entry per write. Alternated runs on an overloaded host, together with the later change for bug 387, could not resolve it: 2 and 22% `BUSY` without both, and 14 and 16% with them.
