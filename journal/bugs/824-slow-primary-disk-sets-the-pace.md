# Bug 824: a primary with a slow disk refuses orders, and does not step down

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 5 ms added to each write of the primary's disk, about half of all orders got `BUSY` for as long as that lasted. Both backups were healthy.

**Cause.** A full output backlog stops matching, and counted as a stall only if one write took 100 ms. A larger backlog [delays that](../disk-throttling.md), but does not end it.
The journal had the same gap: input waits while its backlog is half full, and each write restarted the 100 ms after which a primary steps down.

**Fix.** Each replica's status says how near its backlogs are to those limits. A primary that has reached one, and has been over half for 100 ms, hands over to a backup that is under half. A FIX shard waits 2 s more.
Without that wait, one large sweep caused a handover, which disconnects FIX members: four tests of `wex-fix` showed it.

**Rejected.** Stepping down at a full backlog: with three equally slow disks, each successor would do the same. Comparing applied positions needs no new field, but the leading replica always looks current, because it paces the input.

**Test.** `SlowDiskTest.shouldHandOverWhenOnlyThePrimarysDiskIsSlowerThanTheLoad`, and `shouldKeepThePrimaryWhenEveryDiskIsSlowerThanTheLoad`.

**Cost.** Two bytes in `PeerStatus`. A backup of an earlier release gets no such handover.
