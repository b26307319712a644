# Bug 725: a large FIX mass cancel makes other members' orders busy

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** During a mass cancel of 100,000 orders, 78-93% of another member's orders in the same shard got busy.

**Cause.** Only members' sockets had a read quota. A link to an order gateway was read until 8 MiB were unsaved, and one save then applied thousands of reports in one iteration.

**Fix.** A trading session's link is read in steps of 4 KiB, and pauses at 128 unsaved reports plus three for each unanswered request. So the limit grows with a session's own order flow, and the reports of a mass cancel, a kill switch or a sweep stay in that session's socket.

**Test.** `BulkWorkTest.shouldApplyTheReportsOfAMassCancelInSmallBatches`.

**Cost.** In two runs with 100,000 orders, 1% of the other member's orders were busy, and the mass cancel took 1.4 and 1.7 s. With all nodes and a build on three CPUs, it was 29 and 46%, against 7 and 10% before the mass cancel. A session gets such reports at about 150 per save. Its orders stop trading no later than before, unless the mass cancel has a Side.
