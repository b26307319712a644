# Bug 97: while another partition has no feed, subscribers never leave a cut-off relay

Status: fixed.

**Found by.** An independent tester of the feeds.

**Symptom.** A book was still stale after 25 s, although the other relay was current.

**Cause.** Readiness was one bit for all partitions, so both relays were equally unready.

**Fix.** From protocol version 3, `FeedStatus` names the partitions that a server lacks. Relays and clients move to a server that lacks a
proper subset. If two relays each lack another partition, each tells a subscriber to move if that gains one of its own partitions and loses
none.

**Test.** `PartialOutageTest`: `shouldLeaveARelayThatAlsoLacksTheFirstPartition` and
`shouldUseTheRelayThatHasTheSubscribedPartitionIfEachLacksAnother`.

**Cost.** A longer status message. Released client libraries still move only to a relay that has every partition. A subscriber of both
partitions had no relay to move to, which is [bug 338](338-each-relay-lacks-another-partition.md).
