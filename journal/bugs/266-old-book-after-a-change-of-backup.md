# Bug 266: an old book is not marked stale after a publisher changes its backup

Status: fixed.

**Found by.** The simulator, in seeds 23258 and 68915 of 100,000.

**Symptom.** One backup's output was cut for good, and the other's writes were blocked. A subscriber showed a book as current that lacked two
saved events.

**Cause.** A backup knows before the primary that an entry is saved, and may report its fills. The cut-off backup could tell nobody. The
other two heard each other, so they kept sending their old saved position, which confirms a publisher. A replica also sent its position at
each subscription, even if it had no primary.

**Fix.** A replica sends its saved position again only once that has reached what the primary's journal held at the previous time. A
subscription alone is no longer answered.

**Test.** `SyncedFeedScenarioTest`, which replaces a test
that depended on a seed.

**Cost.** Books are marked stale while a partition takes over about 450 ms to save an entry, as when two of its disks stall.
