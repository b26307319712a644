# Bug 1173: a second program of protocol version 1 or 2 can resume from a lost report

Status: open.

**Found by.** A review of the fix of bug 809.

**Symptom.** Two such programs share a session across a restore of copied files. One logs in without a replay. The other still runs, and then resumes from a report number that the restore has given to another report. It is accepted, and skips reports.

**Cause.** Its login has no client ID and no history. A number above the last login's is taken to continue that login.

**Why that remains.** The first program, after losing some login attempts and reading up to the same number, sends the same bytes. Rejecting those was bug 809, which ended such a program at each gateway's restart after any cold start, without any restore.
A bound on the step between login numbers, or on the position, only narrows the case. From version 3, a login names its client.

**Test.** `ResumeAfterRestoreTest.shouldNotLetAnotherRunningVersion2ClientResumeFromALostReport` is expected to fail.
