# Bug 1175: thousands of quiet sessions saturate a gateway

Status: open.

**Found by.** A benchmark.

**Symptom.** 10,000 sessions on two gateways got 2 to 3% `BUSY` at 150,000 messages/s [on 16 quiet cores](../edge-tail.md#many-sessions).
On 11 cores of a crowded host, with the generator, one run had 16%. Two with four gateways had 8 and 20%, so there the host or the generator was the limit too.

**Cause.** Such a session sends 15 messages a second, so each costs a read and a write of its own, about 15 µs together. 75,000 a second need more than a gateway's core.
Young collections of up to 79 ms after the logins add to that.

**Attempts.** Write pacing cannot combine messages that are 67 ms apart. [Ranking the writes](../edge-tail.md) took the share from 7 to 2-3%. Fewer system calls would need batched ones, such as `io_uring`, which were not tried.
A plan gives 10,000 sessions five gateways. In the simulator, that rate has no refusal.

**Test.** `ManySessionsTest.shouldAcceptEveryOrderAt75000PerSecond` is expected to fail. `shouldAcceptEveryOrderAt30000PerSecond` passes.
