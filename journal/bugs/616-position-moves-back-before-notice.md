# Bug 616: a position moves back before its recovery notice is delivered

Status: fixed.

**Found by.** Seed 8685 of the simulator's restore scenario.

**Symptom.** A member was never told that its reports 3 and 4 were void, and got report 2 twice.

**Cause.** After a recovery, `StreamOpened` moves the position back to the last surviving report, and the notice follows as the next report. The member crashed between the two. A restore then removed the recovery
and its notice, and the stored position no longer showed a fork.

**Fix.** The client library resumes from the previous position and history until the notice is delivered. A position without a history moves back as before, since a later login could not locate its fork.
Other clients have to do the same, as the protocol's manual now says. A second notice before `StreamOpened` would cover them too, but every member would then get two for one recovery.

**Test.** `StreamPositionsTest`.
