# Bug 333: a cold election adopts the journal of a copy of the cluster

Status: fixed.

**Found by.** A review of the fix of bug 272.

**Symptom.** A stopped cluster was copied, the copy traded, and one of its FIX gateways' directories was put into the original. At the next start the shard adopted that
journal, and halted the intact partition for reports that only the copy had made. A partition adopts a copy's orders in the same way.

**Cause.** The copy's journal continued those of both peers, so they had nothing to truncate, and the truncation guard saw nothing.

**Fix.** `epoch` stores the ID of the directory in which the replica last recovered (see bug 272). A replica whose files are from another directory is no candidate in a cold election if it has a saved epoch
that both peers lack, although neither is damaged or emptied. Without the ID, the same journals result from one old disk and one lagging replica, which must resume.

**Test.** `ForeignDataTest.shouldNotElectACopyThatContinuesTheJournalOfBothPeers`, and `shouldElectTheOnlyJournalWithAHistoryOnlyOnceAPeerHasItToo` for the limits.

**Cost.** A set also waits if one directory was moved, a second is old and the third lags by an epoch. Not every copy has its own ID ([bug 356](356-copy-without-its-own-id.md)).
