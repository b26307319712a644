# Bug 216: Held cancels block those for a partition that is up

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** Behind 260,000 cancels for a partition that was down, an order in another traded 10 s after its cancel.

**Cause.** One full queue stopped the reading of the whole connection.

**Fix.** Backpressure applies only while that partition takes inputs. Otherwise cancels are held up to the gateway's memory limit of 256
MiB, about 3 million, past which it disconnects the largest holder as before.

**Test.** `HeldCancelsTest`.

**Cost.** One session can use all of that memory.
