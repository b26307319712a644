# Bug 54: a damaged `epoch` file that has grown is never repaired

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** Each start forgot the epoch. The same turned off the guards of `synced-end`, `saved-end` and `D/started`.

**Cause.** The checksum covers the whole file, and a write did not shorten it.

**Fix.** `ValueFile` empties a damaged file when it opens it, and truncates after each write.

**Test.** `DamagedFileTest.shouldRepairAValueFileThatHasGrown`.

**Cost.** None.
