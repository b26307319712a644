# Bug 76: Cancel on disconnect takes 21 s after a silent failure of a shard

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** The orders traded 12 s after the failure, with a limit of 9 s.

**Cause.** The order gateway timed out a FIX link like a member's, after 15 s.

**Fix.** It times out a FIX link after 2.5 s.

**Test.** `CancelOnDisconnectTest.shouldNoticeASilentShardWithinThreeSeconds`.

**Cost.** None.
