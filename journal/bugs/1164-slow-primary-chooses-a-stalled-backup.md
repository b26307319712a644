# Bug 1164: a slow primary never hands over if its healthiest backup's disk is stalled

Status: fixed.

**Found by.** A review, confirmed in the simulator.

**Symptom.** A primary that was paused half of the time kept its role, although the other backup was healthy.

**Cause.** It offered the role only to the backup with the least machine delay, which leaves out the disk. That backup never acknowledged the probing entry.

**Fix.** Every clearly healthier backup may succeed, and the first to acknowledge does.

**Test.** `SlowMachineTest.shouldHandOverToTheOtherBackupIfOnesDiskIsStalled`.

**Cost.** Of two clearly healthier backups, the slower can succeed.
