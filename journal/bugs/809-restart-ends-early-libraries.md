# Bug 809: a gateway's restart ends programs of the first two libraries

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a cold start, such a program logged in without a replay. When its gateway restarted, its next login was rejected for its position, and it missed later fills.

**Cause.** A login that skips reports does not count as having resumed the stream in the new history ([bug 424](424-order-command-skips-the-resume-check.md)). Later libraries name their previous login with `openingLoginNumber`.

**Fix.** A login of version 1 or 2 continues the previous one if that had no client ID either, and its own number is higher. A new run starts with a stale number,
so the gateway checks its positions before it reveals the current one.

**Limit.** If two such programs share a session across a restore of copied files, one that still runs with a higher number passes for the other. That is [bug 1173](1173-version-2-program-resumes-from-a-lost-report.md).

**Test.** `ResumeAfterRestoreTest.shouldLetOnlyTheSameRunOfAVersion2ClientResumeAfterItSkippedReports`.

**Cost.** None.
