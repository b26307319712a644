# Bug 90: A plaintext Logon to a TLS port writes the password to the log

Status: fixed.

**Found by.** An independent tester of bad input.

**Symptom.** The log had a hex dump of the Logon.

**Cause.** Netty's exception message was logged.

**Fix.** The log says only that the peer does not speak TLS. A SenderCompID is logged only if it names an account, since any other text may
be a misplaced password.

**Test.** `FixPortIT.shouldNotLogThePasswordOfAPlaintextLogonToATlsPort`.

**Cost.** A mistyped SenderCompID is not shown.
