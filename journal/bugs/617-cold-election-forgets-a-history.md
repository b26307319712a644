# Bug 617: repeated cold elections make a peer forget a history

Status: open.

**Found by.** Seed 16711 of the simulator, within the fault model.

**Symptom.** The partition elects no primary, and logs `neither peer has recorded history`. No entry is lost.

**Cause.** The guard of [bug 356](356-copy-without-its-own-id.md) refuses a journal whose last history neither peer has recorded. A replica records only three IDs: that of its journal, of its last vote, and of that vote's parent.
Replica 0 was the candidate of three cold elections in a row, which crashes and power losses interrupted. Replica 1 received no entry of any, and replica 2 only those of the first. The third vote replaced replica 1's record
of the first history. Then replica 0 lost its disk, so the best journal was replica 2's, whose history no peer knew.

**Possible fix.** Record the candidate's whole chain with a vote, which changes the vote file and two messages. Accepting a candidate whose last vote a peer shares is smaller, but would elect a copy's replica that has
recovered there without voting. Neither has been tried.

**Workaround.** As the log line says, copy the refused replica's data to a peer too.

**Test.** `ColdElectionScenarioTest` scripts those steps, and is an expected failure.
