# Bug 714: After a simulated restore, a reader has wrong or repeated reports

Status: fixed, as bugs 616 and 618.

**Found by.** The simulator, in 8 of 130,000 seeds on 0.4.0.

**Symptom.** A reader ended with other reports than the journal, or got one report number twice without a notice.

**Cause.** A pass on later code proves nothing, because other changes move a seed off its trigger. So each seed ran on 0.4.0 with only one fix added.

| Seeds | Pass with the fix of |
|---|---|
| 2575, 18465, 22570, 57385, 106390; 217945 with auctions | [Bug 616](616-position-moves-back-before-notice.md) |
| 71090; 221155 with auctions | [Bug 618](618-gateway-forgets-a-lost-entry.md), and still fail with that of 616 |

**Fix.** No further change.

**Test.** Those of the two bugs, which are scripted and have planted bugs. The seeds have moved off their triggers: they pass with the fixes reverted.
