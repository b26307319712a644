# Bug 1131: books stay stale while each relay lacks another partition

Status: open.

**Found by.** A review of the exceptions to guarantee 5.

**Symptom.** Each of two relays is cut off from another partition's publishers, and from the other relay. A subscriber of both partitions has stale books of one, although a working path exists for each. They are marked.

**Cause.** A subscriber, and a relay below the first tier, has one upstream.

**Attempts.** First-tier relays get a missing partition from each other, which leaves only the case with all three cuts. No relay can solve that one. A second connection in the library was not built; a program can use one client for each partition, since each moves by its own subscriptions.

**Test.** `PartialOutageTest.shouldKeepBothPartitionsCurrentIfTheRelaysAreAlsoCutFromEachOther` is an expected failure.
