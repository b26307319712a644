# Bug 362: a recovery misses a loss whose epoch numbers were used again

Status: open if the set had a second cold start after the restore, where the operator can confirm the right position, or if all its replicas were rebuilt since. Fixed otherwise.

**Found by.** An independent tester of the operator's tools.

**Symptom.** The lost history had a handover. `recover-partition` listed no missing position and proposed the whole journal, so the notice named 11 lost fills as surviving.

**Cause.** It placed the fork just before the number of the seen epoch, but the restored set had used the lower numbers again. "Missing from" omitted the entry that had halted the set.

**Fix.** If the set has halted for an epoch that the journal lacks, or has saved one that is at least as high, the fork is at a cold start ([bug 361](361-recovery-voids-the-backup.md)). The proposal cuts at the last one that the epoch's number allows.
The command lists the earlier ones with their times, and accepts their positions. "Missing from" includes the halt's entry.

**What remains.** Let the journal have cold starts in epochs 3 and 4, and let the seen entry be of epoch 5. In one run the restore preceded epoch 3, and the lost history had the epochs 3 to 5. In another it preceded epoch 4, and the lost history had 4 and 5.
The journals and the entry's epoch, position and checksum do not tell these apart, and cutting at epoch 3 would void intact fills in the second. The entry's timestamp would; no gateway, checkpoint or status carries it, and that was not attempted.

**Test.** `ForkPositionTest`. `shouldProposeTheEndOfTheBackupIfTwoColdStartsPrecedeTheNumberOfTheLostEpoch` is an expected failure.

**Cost.** None beyond that of bug 361.
