# Bug 3: Gateways that are cut off together keep their members

Status: open.

**Found by.** A limit that was documented after a failing run; an independent tester reproduced it.

**Symptom.** Two gateways reached each other, but neither the replicas nor the third gateway. A cancel had no answer after 8 s.

**Cause.** One peer that reached no primary was taken as proof that the partition was down.

**Attempts.** A gateway now asks all peers, and concludes that a partition is down only if all answer. That fixes the reported case: the
cancel is answered after 0.9 s. Where a replica still answers, the primaries of other partitions say whether the silent gateway runs.

One case remains. A split leaves gateway A with one replica of partition 0 and the primary of partition 1, and gateway B with the other two
replicas of partition 0. A receives exactly the same messages as when B's side has lost power. In that case it must keep its members (bug
69), and in this one it must move them, so no rule at the gateway is right in both. The same holds without that replica if the split refuses connections.
Moving only the members with a waiting cancel was tried,
and broke the released test of a partition that is down. Only a member can tell the two apart, by asking another gateway while it stays
connected. The library does not do that yet.

**Test.** `GatewayIsolationTest.shouldMoveAMemberFromGatewaysThatReachOnlyEachOther` and
`shouldMoveAMemberWhenAnotherPrimaryHearsFromTheSilentGateway` pass. `shouldMoveAMemberWhenEachSideOfASplitHasOnePartition` is an expected
failure.

**Cost.** If a gateway goes silent while all three replicas of a partition are down, the other gateways disconnect their members repeatedly, at
intervals that grow to 24 s.
