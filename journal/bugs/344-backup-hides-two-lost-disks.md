# Bug 344: a restored backup hides the loss of two disks

Status: fixed. Data that is gone from every disk stays lost, which is a stated limit.

**Found by.** An independent tester of the fix of bug 318.

**Symptom.** With the third replica lagging, two disks were lost, and one was restored from a backup of the same day. The set resumed without 20 reported fills, and without a notice.

**Cause.** The restored directory looked like that of a lagging replica, so only one replica counted as emptied. No running node and no checkpoint showed the lost entries.

**Fix.** Each replica copies its `saved-end` to `D/started`. A directory that lacks the recorded entry counts as emptied until it has recovered, so two such directories prevent a cold election, and so do three restored ones.
Comparing only positions would not do: the record lags by 10 ms, and the third journal usually lags by less. The replica also passes the entry on like one that a consumer has seen, so a single record halts a set that lacks it.
`recover-partition` counts and lists the recorded entries.

**What remains.** Take replicas A, B and C, and an image of A's whole machine. In one run the set stops at the time of the image, and B loses its machine. That is one fault, so A and C must resume.
In another, C stops then, A and B save an entry, B loses its machine, and A is restored from the image. All files are the same in both runs, so no rule among the replicas is right in both.
The same holds for a backup that has every entry in the record, and so lacks only the last 10 ms, or half a second after a power loss. No acknowledgement waits for the record, since one stalled disk must not delay an order.
A block-level restore under the same host name and path, on a host that has lost `D/started`, looks like an intact disk there ([bug 384](384-restore-without-records.md)).

Such a set resumes in a new [history](../histories.md), so it repeats no ID, and whoever has seen a lost report is told or halts it.

**Test.** `RecoveryTest.shouldElectNoPrimaryIfOneOfTwoEmptiedReplicasIsRestoredFromABackup` and the five cases after it, and `RecoverPartitionIT.shouldResumeRestoredDataDirectoriesOnlyThroughARecoveryThatShowsTheLoss`.
`shouldResumeInANewHistoryIfOneOfTwoEmptiedReplicasIsRestoredFromAnImageOfItsMachine` asserts the limit.

**Cost.** One thread, up to 100 writes and two syncs a second on the volume of `D`, and one byte in each heartbeat. With two restored or emptied directories a set waits for the operator, even if the third journal is complete.
