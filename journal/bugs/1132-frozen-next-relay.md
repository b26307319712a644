# Bug 1132: a frozen next relay delays a failover by 1.2 s

Status: open.

**Found by.** A review of the exceptions to guarantee 5.

**Symptom.** If a subscriber's relay and the next in its list are both frozen, it is current only after more than a second. Its books are marked meanwhile.

**Cause.** A frozen relay's kernel still accepts the connection, and an attempt may take 1.2 s.

**Attempts.** A shorter timeout [was rejected](../feed-failover.md), because a relay that takes over thousands of subscribers would finish no handshake. A parallel attempt after about 300 ms would avoid that, but adds logins to such a failover. It was not built.

**Test.** `CatchUpTest.shouldSkipANextRelayThatIsFrozenToo` is an expected failure.
