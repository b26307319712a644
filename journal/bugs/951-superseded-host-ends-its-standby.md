# Bug 951: A superseded host's login ends its standby, and both hosts stop

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A standby logged in during an outage, and then the old host with a higher number. Both were rejected as superseded.

**Cause.** The primary looked for a takeover in the applied state, which lacked the standby's login while that was being saved.

**Fix.** It also remembers the highest login of each session that it has sequenced.

**Test.** `TakeoverTest.shouldRejectASupersededHostWhileItsStandbysLoginIsNotYetApplied`.

**Cost.** None.
