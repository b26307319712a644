# Bug 238: an unreadable block at the primary stops the export

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** `close` timed out although a backup had the segment.

**Cause.** The journal was read only from the primary.

**Fix.** `RemoteJournal` continues at the other replicas from the same position.

**Test.** `RemoteJournalTest`.

**Cost.** None.
