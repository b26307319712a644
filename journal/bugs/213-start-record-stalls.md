# Bug 213: a primary whose start record stalls never serves

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** One stalled volume of `D` stopped the partition.

**Cause.** A replica serves only once that record is synced, but the test for a stalled disk ignored it.

**Fix.** After 1 s such a replica steps down, and is no candidate until the write ends.

**Test.** `RestartAvailabilityTest.shouldElectAnotherPrimaryWhileTheStartRecordOfTheFirstStalls`.

**Cost.** None.
