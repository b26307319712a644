# Bug 618: after a second restore, a member is told that surviving reports are void

Status: fixed.

**Symptom.** A partition was restored from a backup, and then, under a running gateway, from a later one. Before the set halted, a member got reports of the second backup. After the operator's recovery, a notice
called them void, and they were delivered again. A fill could have been among them.

**Cause.** A gateway names its newest saved entry when a link opens, and a primary that lacks that entry halts. `PrimaryLocator.onAck` replaced the entry with any at a higher position, even of another history.
If a backup's link opened first, the primary was asked about its own entry, and halted only when that backup's heartbeat passed on the lost one. Meanwhile the gateway took the history as confirmed,
and delivered its reports under the old history's `StreamSegments`.

**Fix.** An entry of another history replaces the observed one only when that history is the report source's, which a primary has confirmed.

**Test.** `PrimaryLocatorTest`. The two seeds that found it, in `RepeatedRestoreTest`, have since moved off the race, and pass without the fix. Two scripted variants of
`ResumeAfterRestoreTest.shouldPassOnNoReportOfAnotherHistoryBeforeTheSetHalts`, with a longer journal and a late link to the primary, did not reproduce it.
