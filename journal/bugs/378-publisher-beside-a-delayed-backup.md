# Bug 378: a publisher beside a delayed backup stays current with old books

Status: fixed.

**Found by.** An independent tester of the fix of [bug 372](372-old-books-behind-a-slow-path.md).

**Symptom.** The delay into a site with a backup and a publisher rose to 4 s. That publisher stayed ready, and its books were 4 s old without a mark.

**Cause.** A backup confirmed its saved position whenever its primary's messages kept arriving, however late. The publisher's probe measures only the hop from that backup.

**Fix.** A backup confirms only while its primary's newest status echoes one of its own from the last 500 ms.

**Test.** `FeedScenarioTest.shouldStopBeingCurrentBesideABackupWhoseInputIsDelayed`.

**Cost.** A backup whose round trip to the primary is over 500 ms serves no publisher.
