# Bug 78: A FIX drop copy that is added during the day lacks earlier events

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** Its first report was in the middle of an order, without a notice.

**Cause.** A FIX session's events were copied when that session got them, to the drop copies that existed then.

**Fix.** A drop copy reads all of its member's sessions through its own login. Native reports have no ClOrdID and the state machine cannot
read the disk, so it stores a reference to the trading session's message, which the sender resolves. A sparse index finds that message.

**Test.** `DropCopyTest.shouldCopyEarlierEventsToADropCopyThatIsAddedDuringTheDay`.

**Cost.** A FIX report is journaled once more for each drop copy. The index takes 16 bytes per partition and block of 128 messages.
