# Bug 10: Orders are accepted late when both backups stall

Status: a [stated limit](../../docs/guarantees.md#limits).

**Found by.** A limit that was documented after a failing run; an independent tester reproduced it.

**Symptom.** After an idle period, the orders of the first 50 to 90 ms of a stall were accepted over 1 s late.

**Cause.** An idle primary forgot its usual latency and assumed 250 ms. An order that is sequenced must then wait out the stall.

**Attempts.** An idle primary now keeps its last latency, raised if the heartbeats have become slower. In the simulator, at one order per
millisecond, that cuts the late orders from 50 to 11.

The first orders cannot be refused. The primary learns of a stall only by sending an entry and getting no answer. A backup may by then have
saved it, applied it and reported its fill through another gateway, with only its reply delayed. The primary cannot tell that from a stall,
so `BUSY` or a later entry that voids the order could contradict a reported fill. A further round before matching only moves the same doubt
to that round's message.

**Test.** `OrderAgeTest.shouldNoticeStalledBackupsAsSoonAfterAnIdlePeriod` and `DeadlineTest.shouldLetOnlyTheFirstOrdersOfAStallOfBothBackupsWaitItOut`, which asserts the bound.

**Cost.** If the first sync after an idle period or an election is 5 ms slower than expected, the orders behind it get `BUSY`.
