# Bug 322: a changed `archive_root` keeps every replica from starting

Status: fixed.

**Found by.** A review of `publish-config`, and a trial on real processes.

**Symptom.** `publish-config` accepted another `archive_root`. For the rest of that day, each replica that restarted exited, because its archive
was not under the new root.

**Cause.** The check against a link into another cluster's archive also refused the replica's own.

**Fix.** A replica keeps an archive whose `owner.txt` names its data directory, and logs a warning. The new root applies from the next day.
Refusing the edit would have missed replicas that are down and edits of a stopped cluster, and left no way to change the root.

**Test.** `ArchiveVolumeIT.shouldRestartAfterAChangeOfTheArchiveRootAndUseItOnTheNextDay` and `ArchiveLinkTest.shouldKeepItsOwnArchiveUnderAnotherArchiveRoot`.
The released test of the refusal asserted this bug, and now uses another data directory's link.

**Cost.** The old volume must stay mounted until the next day.
