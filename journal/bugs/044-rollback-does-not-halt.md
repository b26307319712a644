# Bug 44: a set that was rolled back by several epochs trades on

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** Three restored directories elected a lower epoch than a running gateway had seen, and another gateway reported a match ID
again.

**Cause.** Only a serving primary checked a seen entry, and only from a consumer that addressed its epoch. A consumer that had seen a later
epoch never did.

**Fix.** `RollbackDetector` keeps each seen entry in any role until the local journal confirms it, and passes it on in the heartbeat. A
primary adopts a higher seen epoch and steps down, or halts if it lacks the entry. The evidence includes the checksum of its epoch's first
entry, because a restored set uses epoch numbers again. Evidence from before a recovery is void.

One case must not halt: a primary that was deposed before its first entry was saved can lack older entries that its successor saves. So it
judges an older entry only if it knew of it before its election, or once its first entry is saved.

**Test.** `RollbackTest`, and `RollbackScenarioTest` with a real gateway and publisher.

**Cost.** Four bytes in each acknowledgement to a gateway, and 20 in each heartbeat. A rollback is still found only once a node that saw the
entries connects.

Since the fix of [bug 344](344-backup-hides-two-lost-disks.md), the original reproduction reaches neither a halt nor a primary: its three restored directories elect none, and log why.
With `D/started` restored too, it halts as before. `RollbackScenarioTest` has that setup.
