# Bug 715: The simulator expects the refusal of a clone that has no foreign entry

Status: fixed, in the scenario.

**Found by.** The simulator, in 9 seeds on 0.4.0: 8470, 34330, 58695, 69805 and 102845, and with auctions 207945, 208520, 213740 and 215965.

**Symptom.** `no election has refused the clone`.

**Cause.** `RestoreScenario` imaged a machine as soon as the copy of the cluster was ready. Its peers can save the new history's first entry before its own disk has it. In the two traces that were read, the clone's
journal ended where the original's did, so it had nothing foreign and the election was right.

**Fix.** The scenario waits until the clone's disk has an entry of its epoch. On 0.4.0 with only that change, all nine seeds pass.

**Test.** `RestoreScenario.installClone`.
