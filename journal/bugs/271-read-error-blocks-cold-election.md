# Bug 271: a repaired read error, or one bad sector, prevents a cold election

Status: fixed.

**Found by.** An independent tester of the core, and the simulator in seed 127895. A review of the code found the third case.

**Symptom.** All three replicas ran without a primary if the best journal's process had once started with a read error, or if one journal
had a bad sector at a cold start. Conversely, a lagging replica was elected when one copy of a saved entry had a wrong checksum and the other was wiped.

**Cause.** The fix of bug 265 tested a flag that outlasted the repair, and made no difference between an unreadable file, which can return intact,
and a bad sector, which only a primary repairs. An emptied replica did not count as a shortened journal.

**Fix.** A read error counts only while its replica is recovering. One that repeats in a local file whose first or last page is readable is a bad
sector. It counts as one shortened journal of unknown length, so a second shortened journal prevents the election. An emptied replica now counts as that second one.

Two emptied replicas still elected the third ([bug 318](318-two-emptied-replicas.md)).

**Test.** `DamagedFileTest.shouldWinAColdElectionAfterRepairingAReadError`, `shouldRepairAnUnreadablePageAtAColdStart` and
`shouldElectNoPrimaryWhenOneCopyOfASavedEntryIsDamagedAndTheOtherWiped`.

**Cost.** A bad sector in an archived segment after the newest snapshot still makes a cold start wait: a network file system can serve cached pages
during an outage, which looks the same.
