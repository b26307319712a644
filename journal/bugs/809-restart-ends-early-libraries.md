# Bug 809: a gateway's restart ends programs of the first two libraries

Status: open.

**Found by.** Independent model-run testing.

**Symptom.** After a cold start, such a program logs in without a replay. When its gateway restarts, its next login is rejected for its position, and it misses later fills.

**Cause.** A login that skips reports does not count as having resumed the stream in the new history. Later libraries avoid that check with `openingLoginNumber`.

**Fix.** None has been tried.

**Test.** None yet.
