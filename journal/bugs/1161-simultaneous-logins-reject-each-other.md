# Bug 1161: two simultaneous logins with `REJECT_IF_IN_USE` reject each other

Status: fixed.

**Found by.** A review, confirmed in the simulator.

**Symptom.** Two programs logged in to a free session at different gateways. Both ended with "another client is logged in".

**Cause.** Each reached another partition first. A primary took any connected login for the session's user, even one that was about to be refused.

**Fix.** A refusal is final only if the other login is the partition's current one. Otherwise the gateway disconnects, and the client tries again after its random delay.

**Test.** `SessionInUseTest.shouldAcceptOneOfTwoSimultaneousLogins`.

**Cost.** None.
