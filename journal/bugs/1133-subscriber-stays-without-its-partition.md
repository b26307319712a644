# Bug 1133: a subscriber stays at a relay that lacks its only partition

Status: fixed.

**Found by.** A review of the exceptions to guarantee 5.

**Symptom.** Two relays each lacked another partition, and were cut off from each other. A subscriber of one partition kept stale books, although the other relay had them.

**Cause.** The library learns the partitions of its subscriptions from its relay, which sent them only after it had seen what its sibling lacks.

**Fix.** A relay also sends them when no sibling answers.

**Test.** `PartialOutageTest.shouldUseTheRelayThatHasTheSubscribedPartitionIfTheRelaysAreAlsoCutFromEachOther`.

**Cost.** In an outage of its own, a relay reads each subscriber's subscriptions once.
