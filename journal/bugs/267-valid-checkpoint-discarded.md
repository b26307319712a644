# Bug 267: a publisher discards a valid checkpoint

Status: fixed.

**Found by.** The simulator, in seeds 26671 and 41674 of 100,000.

**Symptom.** A restarted publisher took its own checkpoint for another cluster's, which makes it replay the day.

**Cause.** The fix of bug 119. A replica that could not read an entry at the publisher's position answered that none starts there. A backup
that has just installed a snapshot lacks the earlier entries, and a damaged one may lack any.

**Fix.** A replica gives that answer only if it finds an intact entry that spans the position. Otherwise it copies the entry from a peer, as
for any other reader. The simulator no longer excuses a discarded checkpoint while a replica is damaged.

**Test.** `FeedScenarioTest.shouldKeepTheCheckpointIfTheReplicaCannotReadItsLastEntry`, which replaces a test that depended on a seed, and
`BadPeerTest` for a position inside an entry.

**Cost.** None.
