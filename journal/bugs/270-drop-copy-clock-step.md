# Bug 270: A drop copy's replay is out of order after a backward clock step

Status: fixed.

**Found by.** Two independent testers; the second report is bug 285.

**Symptom.** After a step of 500 ms, a symbol's event 31 arrived before its events 1 to 30, natively and over FIX.

**Cause.** The merge of bug 79 took a later timestamp for a later entry.

**Fix.** Each partition records where timestamps go backward, and each session's first report after that. Replicas send those before the
reports, and the merge orders by step and then by timestamp. A step before the last snapshot of an earlier release is unknown.

**Test.** `DropCopyOrderTest.shouldReplayInOrderAcrossABackwardStepOfTheClock`.

**Cost.** 20 bytes of partition state per step and active session.
