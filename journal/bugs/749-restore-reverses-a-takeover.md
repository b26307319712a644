# Bug 749: After a restore, a superseded host retakes the session

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A standby took over after the restore. The old host, which had reconnected a few times since the backup, returned and ended it.

**Cause.** A takeover was recognized by a login number above the client's last confirmed one, and a restore lowers the numbers.

**Fix.** Another client's login in a history that this client's `StreamSegments` lack is a takeover too. The login names its newest history, so that a primary can decide when the gateway has had no status.

**Test.** `ResumeAfterRestoreTest.shouldNotLetASupersededHostWithAHigherLoginNumberRetakeTheSession` and `shouldLetAHostContinueWhoseTakeoverTheRestoreHasLost`.

**Cost.** Eight bytes in a journaled login.
