# Bug 125: A Logon with a wrong SendingTime is closed without a message

Status: fixed.

**Found by.** A comparison with the first release.

**Symptom.** The member could not see the cause.

**Cause.** The time was checked with the CompIDs.

**Fix.** It gets a Logout. If the session has a connection, the Logon is still closed silently, and that connection is not probed.

**Test.** `LogonRecoveryTest`.

**Cost.** None.
