# Bug 103: a worker of the old day changes the new day's files

Status: fixed.

**Found by.** Two independent testers, with stalled disks.

**Symptom.** An archiver deleted the new day's first segment on all three replicas. An old snapshot kept a replica from starting.

**Cause.** Closing a loop waited 10 s for each worker and ignored the result. The next day uses the same paths.

**Fix.** `WorkerFence` revokes the old node's access to files by name, after any change of the directory that is in progress. Waiting
without limit was rejected, because one stalled archive would keep all replicas from the new day; so was exiting, because not every node has
a supervisor.

**Test.** `WorkerFenceTest.shouldKeepAStalledWorkerOutOfTheNextDaysFiles`.

**Cost.** An uncontended lock for each open, rename and deletion.
