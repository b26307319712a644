# Bug 344: a restored backup hides the loss of two disks

Status: open. The runbook no longer advises that step.

**Found by.** An independent tester of the fix of bug 318.

**Symptom.** With the third replica lagging, two disks were lost, and one was restored from a backup of the same day. The set resumed without 20 reported fills, and without a notice.

**Cause.** The restored directory looks like that of a lagging replica, so only one replica counts as emptied. No running node and no checkpoint showed the lost entries.

**Attempts.** None was built. Take replicas A, B and C, and an image of A's machine. In one run the set stops at the time of the image, and B loses its disk. That is one fault, so A and C must resume.
In another, C stops then, A and B save an entry, B loses its disk, and A is restored from the image. All files are the same in both runs, so no rule among the replicas is right in both.

A restore of only the data directory leaves traces. Its directory ID differs, but so does that of an intact replica in a container with a new host name, which must resume beside one lost disk. Recording the saved
position in `D/started` too is left to try.

**Test.** `RecoveryTest.shouldElectNoPrimaryIfOneOfTwoEmptiedReplicasIsRestoredFromABackup`, an expected failure.

**Cost.** None.
