# Bug 29: `cluster start` does not publish a replaced password

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** Another copy of the directory later restored the old password.

**Cause.** The command published only what differed from the matchers, which hold no passwords.

**Fix.** It publishes any difference from the published copy.

**Test.** `InterruptedCommandsIT.shouldPublishAPasswordThatWasReplacedWhileTheClusterWasStopped`.

**Cost.** None.
