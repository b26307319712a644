# Bug 821: truncated entries pass verification, and halt the set

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A former primary's file got back an entry that it had truncated, through a lost write or an old copy laid over its directory. It sent that entry to a publisher as saved. The publisher presented it to the primary, and all three replicas halted.

**Cause.** Readers checked a record's checksum and position, and such an entry has both. It even continues the chain, which breaks only after it. That position is inside a record of the peers, so they answered every repair with nothing.

**Fix.** Only one process writes an epoch, so the journal's index tells which epoch each position must have. `RecordBuffer.load` compares every entry with these `JournalEpochs`, and with the checksum of an epoch's first entry.
That covers followers, backups, peers' repairs, snapshots and compression. Verification and cursors also follow the chain, which finds another history with the same epoch numbers. `wex journal`, a past day's reports and a recovery take the epochs from the newest snapshot.

After the snapshot, such an entry is loaded as the journal's end. `saved-end` then made the replica refuse to truncate it, and exit at each start. It now truncates if `synced-end` has a later epoch, and the primary has reached that.

**Test.** `StaleEntryTest`.

**Cost.** A binary search among the day's epochs for each entry that is read from disk. Output records are [bug 1180](1180-output-of-another-history-is-served.md).
