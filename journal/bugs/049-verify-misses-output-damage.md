# Bug 49: `wex journal verify` misses long damage in the output log

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** It exited with 0 on 256 KiB of damage.

**Cause.** It looked for a later intact record only within 128 KiB.

**Fix.** Output segments are not preallocated, so the files' sizes give the end. Only one partly written record may follow the last intact
one.

**Test.** `LogVerificationTest`.

**Cost.** None.
