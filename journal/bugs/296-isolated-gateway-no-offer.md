# Bug 296: Members stay on an isolated gateway while the primary is often late

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** With two pauses of 40 ms a second, cancels waited 6 to 20 s, and cancel on disconnect fired.

**Cause.** In the first form of bug 3's queries, a gateway made an offer only after 700 ms without a late probe.

**Fix.** A gateway makes an offer whenever its primary responds. The member moves once two offers are 500 ms apart, whatever happened
between them. Queries are also sent while a peer reaches the partition, because its replies vary in the same way.

**Test.** `GatewayIsolationTest.shouldMoveAMemberAlthoughThePrimaryIsOftenLate`.

**Cost.** Leaving an isolated gateway takes about a second again.
