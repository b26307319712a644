# Bug 312: a clean stop during a short pause of the remaining peer sends no final state

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** With one replica down, the partition stayed down after that restart, as in bug 4.

**Cause.** The fix of bug 4 required a peer that had been heard within its timeout of about 45 ms.

**Fix.** Unless both peers are alive, the state goes to the connected one that was heard last. Safety needs only that one peer gets it, and before any later connection.

**Test.** `RestartAvailabilityTest.shouldResumeAfterACleanStopDuringAPauseOfTheRemainingPeer`.

**Cost.** A replica whose peers are both silent takes 2 s longer to stop. A FIX gateway counts a silent peer as alive for 2 s, so a stop in that time still sends nothing.
