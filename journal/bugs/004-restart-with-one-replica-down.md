# Bug 4: with one replica down, a restart of another stops the partition

Status: open.

**Found by.** The design of recovery, which documents it. An independent tester of the promises reproduced it.

**Symptom.** Two replicas run and reach each other, but cancels wait until the third returns or is replaced. Nothing is lost.

**Cause.** A restarted replica needs answers from both peers before it votes or counts as a copy.

**Attempts.** After a crash, no rule among the replicas alone can fix this while one replica may start from an old disk. Take replicas A, B and C, and an image of C's disk.

In the first run, B dies, and C restarts with its intact disk, which equals the image. In the second, A is cut off at the time of the image,
B and C elect a primary and save an entry, B dies, and C restarts from the image. A and C have the same files and get the same messages in
both runs. If they resume in the first, they resume in the second, and lose an acknowledged entry after only one old disk. A mark of a clean
stop does not help, since an image contains it too. Neither does a record in the cluster directory, which an image of the machine rolls back
with the data. Counting C as a copy without a vote has the same effect: A could then save entries in its old epoch.

Two partial fixes are left to try. At a clean stop, C could stop voting and send A its final epoch and journal end, which A keeps in memory,
where no image rolls them back. And if every gateway and publisher has run throughout and has seen no later epoch, nothing that was reported
can be lost. The case in which the
third replica is only cut off from the primary is fixed; see bug 71.

**Test.** `RestartAvailabilityTest.shouldResumeWithAnIntactDiskWhileAnotherReplicaIsDown`, an expected failure.

**Cost.** The partition is down until the third replica runs, which `wex admin replace` can bring about on any machine.
