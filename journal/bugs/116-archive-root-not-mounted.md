# Bug 116: segments move under an unmounted `archive_root`

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** No alert fired, and the later mount hid the segments on all replicas.

**Cause.** A bare mount point looks like an empty volume.

**Fix.** The first use on a host creates `wex-archive` in the root, and a record in `D/started`. Afterwards no archive is created without
that file. Demanding the file at the first use too would have broken the documented set-up, so the volume must be mounted then. No check can do
better: a plain directory is a valid `archive_root`, and before the first use it has the same files as a bare mount point ([bug 334](334-archive-root-unmounted-at-first-use.md)).

**Test.** `ArchiveVolumeIT.shouldBeginADayAndArchiveOnlyOnceTheVolumeIsMountedAndWritable`.

**Cost.** An operator who replaces the volume creates that file.
