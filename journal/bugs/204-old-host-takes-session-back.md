# Bug 204: A replaced host takes the session back

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** The standby was terminated, and the old host's mass cancel removed its orders.

**Cause.** The library adopted higher numbers until every partition had answered it, and each lost attempt raised its number.

**Fix.** `ResumeStream` names the client's last confirmed login. A login is rejected as superseded if another client has logged in since.

**Test.** `TakeoverTest.shouldEndAHostThatNeverReachedOnePartition`, `shouldEndAHostWhoseLostLoginsHaveRaisedItsNumber`.

**Cost.** It needs a client of protocol 3.
