# Bug 338: a subscriber stays stale in one partition if each relay lacks another

Status: open.

**Found by.** A review of the costs in the files of fixed bugs, in that of [bug 97](097-no-move-during-partial-outage.md).

**Symptom.** One first-tier relay is cut off from all publishers of partition 0, and the other from those of partition 1. A subscriber of both
partitions, or a second-tier relay, lacks one of them until a cut ends. Those books are marked stale, and no book is wrong.

**Cause.** A subscriber and a relay below the first tier have one upstream connection for all partitions.

**Attempts.** None. A connection per partition is left to try. It would change the library, the connection quotas and the links between tiers. It takes a fault at every
first-tier relay, and a subscriber can open one client per partition, each of which then moves by itself.

**Test.** `PartialOutageTest.shouldKeepBothPartitionsCurrentIfEachRelayLacksAnother`, an expected failure.

**Cost.** None.
