# Bug 278: After ReasonCode 107, an open order is reported as rejected

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** After a halted shard's restart, a second resend of an open order got the status Rejected, and its cancel "not open". It then traded.

**Cause.** The first resend's refusal stored a rejected order under the ClOrdID.

**Fix.** That refusal stores no order, and further copies get 107 too. Once the replay has the order's digest (bug 13), the ClOrdID names it.

**Test.** `RestartedShardTest.shouldReportNoStateOfAnUnverifiedClOrdId`.

**Cost.** None.
