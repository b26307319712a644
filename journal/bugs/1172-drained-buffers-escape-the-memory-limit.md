# Bug 1172: a gateway keeps the buffers of past backlogs outside its memory limit

Status: fixed.

**Found by.** A review, confirmed in the simulator.

**Symptom.** A connection's native buffer of several MiB stayed allocated for 30 to 60 s after the member had read it. Sessions that replay one after another could so hold gigabytes, against a limit of 256 MiB.

**Cause.** The limit counts a buffer's contents, and unused capacity was freed only every 30 s.

**Fix.** The check of the limit frees it, four times a second.

**Test.** `MemberLimitsTest.shouldFreeTheBufferOfABacklogWithinASecondOfItsEnd`.

**Cost.** A session whose bursts exceed 64 KiB and are over half a second apart allocates a buffer for each.
