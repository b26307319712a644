# Bug 281: A drop copy of several sessions never catches up over slow links

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** With 2 ms of delay and 60,000 reports/s, a lag of 0.5 s grew to 4.2 s.

**Cause.** Since bug 243's fix, a stream requested only one or two blocks per round trip.

**Fix.** A stream's capacity doubles whenever it runs empty during a replay, and returns when it is current or its member stops reading. One
budget per gateway bounds the sum, so that many drop copies which log in together are not disconnected for their memory.

**Test.** `DropCopyOrderTest.shouldCatchUpWithLiveReportsOverSlowLinks`.

**Cost.** Up to 16 MiB more of a gateway's heap.
