# Bug 338: a subscriber stays stale in one partition if each relay lacks another

Status: fixed.

**Found by.** A review of the costs in the files of fixed bugs, in that of [bug 97](097-no-move-during-partial-outage.md).

**Symptom.** One first-tier relay is cut off from all publishers of partition 0, and the other from those of partition 1. A subscriber of both
partitions, or a second-tier relay, lacked one of them until a cut ended. Those books were marked stale, and no book was wrong.

**Cause.** A subscriber and a relay below the first tier have one upstream connection for all partitions, and no first-tier relay had all of them.

**Fix.** A first-tier relay that lacks a partition already probes its siblings. If for 200 ms each of two has a partition that the other lacks, the relay now
moves that partition's link to the sibling, and subscribes there only to the symbols that the listings assign to the partition. It returns to its planned
publisher as after any failover. No other outage starts such a link. A connection per partition was not built, because it would have left
released libraries and WebSocket clients as they were.

A cycle of siblings would show old books as current. So a relay tells its siblings that it lacks each partition that it gets from a sibling, before it
applies any book from there, and a link to a sibling closes at the first status that lacks its partition.

**Test.** `PartialOutageTest.shouldKeepBothPartitionsCurrentIfEachRelayLacksAnother`, with one and two tiers. Five more tests there cover the status for siblings, a sibling that loses
the partition too, a frozen sibling, the return to a publisher, and random cuts among three relays. All are simulated; the fix was not run on real processes.

**Cost.** During such an outage those books take one more hop, and the sibling serves one more child. No message changed. A symbol that is listed
meanwhile comes through the sibling only once the relay has the new listings.
