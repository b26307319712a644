# Bug 342: a cold start waits for one replica's unreadable archive

Status: open.

**Found by.** A review of the fixes of bugs 265 and 271.

**Symptom.** All three replicas restart, and one cannot read an archived segment after its newest snapshot. No primary is elected until the read succeeds, or the operator empties that replica. Nothing is lost.

**Cause.** The read error hides where that journal ends, so it may have the only copy of a saved entry whose other copy was on a disk that is now old.

**Attempts.** Electing one of the other two was bug 265, which lost such an entry. They cannot tell an old disk from a lagging one, as in bug 4. Taking the end from the local segments after the unreadable one is left to try.

**Test.** `ArchiveFaultTest.shouldElectAPrimaryAtAColdStartWhileOneArchiveIsUnreadable`, an expected failure.

**Cost.** None.
