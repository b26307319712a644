# Bug 286: A mass cancel with a Side waits for another partition

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** With one partition down since the session's first Logon, the request got no answer for a symbol of another.

**Cause.** The fix of bug 250 held every such answer until all partitions were replayed.

**Fix.** The request's input says whether its own partition has been replayed.

**Test.** `SideMassCancelTest.shouldAnswerWhileAnotherPartitionHasBeenDownSinceTheFirstLogon`.

**Cost.** One byte of journal per request.
