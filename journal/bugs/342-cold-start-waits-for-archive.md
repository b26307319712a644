# Bug 342: a cold start waits for one replica's unreadable archive

Status: a limit if that replica's journal is the longest; fixed otherwise.

**Found by.** A review of the fixes of bugs 265 and 271.

**Symptom.** All three replicas restarted, and one could not read an archived segment after its newest snapshot. No primary was elected until the read succeeded, or the operator emptied that replica. Nothing was lost.

**Cause.** The read error hid where that journal ends, so it might have had the only copy of a saved entry whose other copy was on a disk that is now old.

**Fix.** The replica finds its end in the raw segments that follow all compressed ones, by searching for the first intact record there. It grants a cold vote if neither that end nor its
recorded synced end is after the candidate's, as it would with a readable journal. A cold election needs all three votes. The candidate counts that replica as damaged, so a second damaged or emptied one still prevents the election.

**What remains.** The set waits as before if that journal is the longest, as the last primary's can be after a crash under load. Its last entries are then either unsaved, or saved with the other copy
on a disk that is now old. The three disks can be the same in both cases, as in bug 4, and electing another replica was bug 265. The replica cannot be the primary itself, since it cannot compute its state.
The set also waits if no record starts in those raw segments, or the candidate's data is from another directory or an earlier release.

**Test.** `ArchiveFaultTest.shouldElectAPrimaryAtAColdStartWhileOneArchiveIsUnreadable` and `shouldElectNoPrimaryWhileAnUnreadableJournalEndsAfterTheOthers`.
`shouldWaitForTheArchiveOfTheLongestJournalEvenIfItsLastEntryIsUnsaved` asserts the limit.

**Cost.** None.
