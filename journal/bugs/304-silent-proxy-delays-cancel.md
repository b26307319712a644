# Bug 304: A silent FIX backup delays its members' cancel on disconnect

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** With HeartBtInt 30, a grace period of 1 s ended after 67 s, and the order traded meanwhile.

**Cause.** The primary had no timeout for a proxied connection.

**Fix.** A proxy sends a heartbeat every 250 ms, and the primary closes a connection that it reads after 2 to 2.5 s of silence.

**Test.** `CancelOnDisconnectTest.shouldStartTheGracePeriodTwoSecondsAfterTheMembersBackupGoesSilent` and
`shouldKeepAProxiedMemberThatDoesNotRead`.

**Cost.** A backup's pause of over 2 s disconnects its members, as the primary's does.
