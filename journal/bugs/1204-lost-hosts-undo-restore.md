# Bug 1204: the lost cluster's configuration replaces that of a restored earlier day

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Monday's backup was restored on one host, and `D` copied over that of the others. All nodes became ready on the lost Tuesday, with empty journals. The next fill repeated a lost match ID and report number, without a notice.

**Cause.** The other hosts still had Tuesday in `config.published`. Configurations are ordered by their day first, so the restore's high revision counted only within the same day.

**Fix.** A restore writes its time to `cluster.toml`, and between two configurations that differ in it, only [the revision](1206-rehearsal-replaces-original.md) counts. It also stores a published copy, which replaces files that only the lost cluster had. A rule that ignores older copies only in a directory that has `restored.txt` was rejected: a host that returns without the copy would still have spread Tuesday.

**Test.** `ConfigStoreTest.shouldPreferARestoredDayToTheLaterOneOfTheLostCluster`.

**Cost.** A restore into a new directory needs a clock that is not behind the lost cluster's last change.
