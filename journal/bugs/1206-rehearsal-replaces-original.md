# Bug 1206: a rehearsal's configuration replaces the original's, and every node stops

Status: fixed, before any release.

**Found by.** Independent model-run testing of the fix of [bug 1204](1204-lost-hosts-undo-restore.md).

**Symptom.** A spare machine had rehearsed a restore, and later replaced a failed one. Every node adopted the rehearsal's day and addresses, and exited in an open market.

**Cause.** That fix ordered configurations by their restore time first. A rehearsal has the original's identity, so it outranked the original for good.

**Fix.** Between different restore times, the later revision wins. A lost cluster's last change precedes its restore, while the change that adds a rehearsal's machine to the original follows the rehearsal.

**Limit.** A rehearsal that still runs, and changes its configuration after the original was given its address, wins as it always has.

**Test.** `ConfigStoreTest.shouldPreferTheOriginalsLaterChangeToARehearsalOfALaterDay`.
