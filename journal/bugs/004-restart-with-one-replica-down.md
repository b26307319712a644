# Bug 4: with one replica down, a restart of another stops the partition

Status: fixed for a clean stop; a limit after a crash.

**Found by.** The design of recovery, which documents it. An independent tester of the promises reproduced it.

**Symptom.** Two replicas run and reach each other, but cancels wait until the third returns or is replaced. Nothing is lost.

**Cause.** A restarted replica needs answers from both peers before it votes or counts as a copy.

**Attempts.** After a crash, no rule among the replicas alone can fix this while one replica may start from an old disk. Take replicas A, B and C, and an image of C's disk.

In the first run, B dies, and C restarts with its intact disk, which equals the image. In the second, A is cut off at the time of the image,
B and C elect a primary and save an entry, B dies, and C restarts from the image. A and C have the same files and get the same messages in
both runs. If they resume in the first, they resume in the second, and lose an acknowledged entry after only one old disk. A mark of a clean
stop does not help, since an image contains it too. Neither does a record in the cluster directory, which an image of the machine rolls back
with the data. Counting C as a copy without a vote has the same effect: A could then save entries in its old epoch.

Gateways and publishers as witnesses do not help. Let the second run save an entry that none of them has heard of yet, as when the messages
to them are delayed. All witnesses then give the same answers in both runs, and resuming loses an entry that two journals held. B may be only cut off: it has applied that entry, its
reports are on their way, and it serves any consumer that starts later. Making each witness promise to refuse B would turn it into a voter, whose
promise must survive its own restart and old disk, which is the same problem again. The failed machine usually takes a witness with it, too.

The case in which the third replica is only cut off from the primary is fixed; see bug 71.

**Fix.** At a clean stop with at most one live peer, a recovered C ends all its part in the protocol. It sends A its epoch, its journal's end and the checksum
of the last entry, and syncs. A keeps that in memory, and returns it to the first later process of C that connects. If that process has exactly that journal, it adopts the epoch and is recovered.

This is safe because the result is the state of a C that was paused and lost its connections:

1. C neither votes nor acknowledges after the message, so the message covers everything that this process did.
2. The checksum covers every entry, so the new process has the same journal. Its epoch is at least the same, so it repeats no vote.
3. No process ran in between with any effect that A does not know of. Recovering and voting as a proxy need A's answer, which uses up the state, and a cold election needs A's vote.
   Only A has the state, so B cannot have returned it.

In every other case, such as an old disk, a lost message or a restart of A, C recovers as before. With both peers alive nothing is sent, so an ordinary restart is unchanged.

**Test.** `RestartAvailabilityTest.shouldResumeAfterCleanStopsWhileAnotherReplicaIsDown`, `shouldNotResumeAfterACleanStopWithAnOldDisk` and
`shouldNotResumeTwiceFromTheImageOfOneCleanStop`, each with a planted bug; `RecoveryIT.shouldResumeAfterACleanRestartWhileAnotherReplicaIsDown`; and the simulator's clean stops.
Those resumed 148 times in 3,000 seeds, and refused 24 other journals. Seeds 196 and 1455 caught the two planted bugs of safety.
For a crash, `RestartAvailabilityTest.shouldWaitForTheThirdReplicaAfterACrashWhileItIsDown` asserts the limit.

**Cost.** Such a stop takes up to 2 s longer. After a crash, or if the third replica fails during the restart, the partition is down until the third replica runs, which `wex admin replace` can bring about on any machine.
