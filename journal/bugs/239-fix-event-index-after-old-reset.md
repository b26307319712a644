# Bug 239: After an upgrade, a drop copy makes the FIX primary exit

Status: fixed.

**Found by.** An independent tester of the FIX changes, before their release.

**Symptom.** A session had reset its numbers under the first release. Its next order ended each primary whose drop copy read it.

**Cause.** Such a reset reused message indexes, so the new event index pointed at overwritten slots.

**Fix.** That reset clears the index. A drop copy builds the earlier events itself, as for a native session.

**Test.** `ReleasedFormatTest.shouldCopyEventsAroundAResetThatReusedTheIndexesOfTheFirstRelease`.

**Cost.** None.
