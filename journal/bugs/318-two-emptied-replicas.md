# Bug 318: two emptied replicas elect a lagging third

Status: fixed.

**Found by.** A review of the fix of bug 271.

**Symptom.** Two data volumes were not mounted at a cold start. The set resumed from the third journal, without an acknowledged order and without a notice.

**Cause.** An emptied replica counted as a shortened journal only beside a damaged one, and only while its journal was still empty.

**Fix.** A replica's status says whether it has started without its journal and not recovered since, which `epoch` already stored. Each such replica counts as a
shortened journal, and two prevent the cold election. A peer that has lost `D/started` too cannot tell, so `epoch` also records which peers have had entries.
The source of an operator's recovery is exempt until the set has resumed from it.

The simulator (seed 501982) then found that the mark was also stored for a journal that a read error hid, so one later lost disk stopped the set. Only a new directory gets it now.
Seeds 600108 and 600307 found the same result after a crash between the recovery and the removal of the mark. A replica now counts as recovered only once that is stored.

**Test.** `ArchiveFaultTest.shouldNotTakeAJournalThatWasUnreadableAtAnEarlierStartAsEmptied`, `RecoveryTest.shouldSurviveAnotherLostDiskAsSoonAsAnEmptiedReplicaHasRecovered`, and four cases of that class, from `shouldElectNoPrimaryUntilOneOfTwoEmptiedReplicasHasItsDataAgain` on.

**Cost.** One byte in each heartbeat. After two lost disks a set waits for the operator, even if the third journal is complete; copying that journal to a peer keeps the open orders.
The record of peers is not synced, which delayed a vote on a slow disk, so a power loss soon after a peer has joined can undo it. An old disk could look like a lagging one, so beside a second old or empty disk only another node could reveal the loss ([bug 344](344-backup-hides-two-lost-disks.md)).
