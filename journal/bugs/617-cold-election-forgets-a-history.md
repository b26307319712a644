# Bug 617: repeated cold elections make a peer forget a history

Status: fixed.

**Found by.** Seed 16711 of the simulator, and 225903 with auctions, within the fault model.

**Symptom.** The partition elects no primary, and logs `neither peer has recorded history`. No entry is lost.

**Cause.** The guard of [bug 356](356-copy-without-its-own-id.md) refuses a journal whose last history neither peer has recorded. A replica recorded only three IDs: that of its journal, of its last vote, and of that vote's parent.
Replica 0 was the candidate of three cold elections in a row, which crashes and power losses interrupted. Replica 1 received no entry of any, and replica 2 only those of the first. The third vote replaced replica 1's record
of the first history. Then replica 0 lost its disk, so the best journal was replica 2's, whose history no peer knew.

**Fix.** A voter keeps the parent of each of its votes, not only of the last. A history that is in a journal becomes the parent of the next cold vote, which all three replicas give. The `epoch` file has the newest 48
distinct parents, and `PeerStatus` carries them. Elections that write no entry add none. Accepting a candidate whose last vote a peer shares would be smaller, but would elect a copy's replica that has recovered there without voting.

**Test.** `ForeignDataTest.shouldElectAJournalWhoseLastHistoryPrecedesSeveralInterruptedColdStarts` and `ColdElectionScenarioTest`.

**Cost.** 8 bytes in each heartbeat for each of the day's cold starts. The refusal remains if 49 cold starts in a row each reach only their primary's journal, and that disk is then lost.
