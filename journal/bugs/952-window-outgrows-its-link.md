# Bug 952: a gateway whose window has outgrown its link never reaches the partition again

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With `transit_allowance_ms = 3000`, a partition was silent for 3.5 s while members sent 1.5 million cancels. Afterwards that gateway answered no cancel and confirmed no login, until its restart.

**Cause.** A silent primary gets inputs for the whole allowance, and nothing bounded their number. Each new link got all of them at once, and closed at 64 MiB of unsent output before it had written any.

**Fix.** The window holds at most as many inputs as fill half of that limit at their greatest length. Further cancels wait with their sessions, under the limit that applies there.

**Test.** `FullWindowTest`.

**Cost.** None below about 180,000 unanswered inputs per gateway and partition.
