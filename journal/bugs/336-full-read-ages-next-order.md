# Bug 336: After a read of exactly 4,096 bytes, the next order gets BUSY

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** On an idle exchange, an order 100 ms after such a write got `BUSY` in 16 and 20 of 200 rounds.

**Cause.** A read that filled its buffer counted as leaving input behind. If it had emptied the socket at the end of its time slice, the next input was dated from before it.
A FIX connection had the same fault, and so had a native one that stayed empty while the gateway did not read it.

**Fix.** In those cases the node asks the socket whether it has input.

**Test.** `ArrivalTimeTest` and `FixTransportTest.shouldNotDateInputFromAnEarlierReadThatFilledTheBuffer`.

**Cost.** One system call per iteration for a connection with a backlog.
