# Bug 358: In an outage, a replaced host's login ends the session's owner

Status: fixed.

**Found by.** An independent tester of the fix of bug 347.

**Symptom.** The owner's next login was rejected as stale, and the replaced host's was superseded when the partition returned. Both hosts stopped.

**Cause.** The fix of bug 347 counted the number of an accepted login as used, although no partition had confirmed it.

**Fix.** Only a number that a partition has reported counts. The gateway then rejects only what that partition would.

**Test.** `TakeoverTest.shouldNotEndTheOwnerForTheUnconfirmedNumberOfAReplacedHost`.

**Cost.** None.
