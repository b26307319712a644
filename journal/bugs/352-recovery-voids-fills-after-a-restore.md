# Bug 352: a recovery must void all that a restored partition has traded

Status: fixed.

**Found by.** An independent tester of the fix of bug 272.

**Symptom.** A restored partition traded until a publisher returned and halted it. `recover-partition` accepted only a position before 100 fills that all three journals held.

**Cause.** The fix of bug 45 cuts where the journal forks from a seen entry, and allowed no other position. That suits a fork of milliseconds, but a node can return at any time.

**Fix.** The command also offers the end of what was saved after the fork. The proposal still cuts, since only then is each notice true: the later reports have the numbers of the lost ones.

**Test.** `RecoverPartitionIT.shouldKeepOnRequestWhatARestoredPartitionSavedBeforeALatePublisherHaltedIt` and `RecoveryEvidenceTest.shouldOfferWhatARestoredSetHasSavedButNoUnsavedEntry`.

**Cost.** Neither position is right for every member. The proposal voids the later fills, and with the later position no notice names the reports that the restore lost. The first is part of [bug 256](256-recovery-voids-intact-fills.md), and the second is [bug 364](364-notices-omit-lost-reports.md).
