# Bug 320: `recover-partition` drops an `archive` link

Status: fixed.

**Found by.** A review of the runbook.

**Symptom.** After a recovery, a replica with a link that the operator had made archived nothing, and raised no alert until its disk was nearly full.

**Cause.** The link moved with the old files.

**Fix.** Without `archive_root`, the link also stays. The new data uses a subdirectory of it, as for a mounted archive (bug 52).

**Test.** `ArchiveVolumeIT.shouldKeepUsingTheVolumeOfALinkedArchiveAfterARecovery`.

**Cost.** None.
