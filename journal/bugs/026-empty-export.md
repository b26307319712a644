# Bug 26: overlapping `close` commands leave an empty `trades.csv`

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** One exited with 0 and an empty file, which later commands trusted.

**Cause.** `AtomicFile` had one temporary name, so a writer renamed the other's unfinished file.

**Fix.** Temporary names are random. The export holds `export.lock`, reads the statuses under it, and deletes the old count first.

**Test.** `AtomicFileTest.shouldCommitItsOwnContentWhileAnotherWriterIsUnfinished`, and three concurrent `close` commands a day in
`OverlappingCommandsIT`. The original reproduction waits for two writers of `trades.csv.tmp`, which cannot occur now; the first test forces
its order of events.

**Cost.** A second export in one directory waits, and fails after `--timeout`.
