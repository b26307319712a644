# Bug 1244: `next-day --partitions` adds a replica on a host that is down

Status: fixed.

**Found by.** A review.

**Symptom.** The day would begin, and the new partition have no primary until an operator replaced that replica. This follows from the code: on loopback addresses the command starts the nodes itself, so a run on one machine does not show it.

**Cause.** Added nodes go to the hosts that have replicas, and a new set's first election needs all three.

**Fix.** Before it changes anything, the command refuses to add a replica or FIX gateway on a remote host whose nodes are all silent.

**Test.** `NodeChecksTest`.

**Cost.** None.
