# Bug 3: Gateways that are cut off together keep their members

Status: a limit for a client without gateway queries; fixed otherwise.

**Found by.** A limit that was documented after a failing run; an independent tester reproduced it.

**Symptom.** Two gateways reached each other, but neither the replicas nor the third gateway. A cancel had no answer after 8 s.

**Cause.** One peer that reached no primary was taken as proof that the partition was down.

**Fix.** A gateway asks all peers, and concludes that a partition is down only if all answer. That fixed the reported case, and left two others, which
no rule at the gateway can tell apart: it receives the same messages when a gateway and two replicas are behind a split as when they have lost power. Members
stayed in the first case, with cancels waiting, or were disconnected repeatedly in the second (bugs 69 and 242).

A member can tell them apart. So the gateway now sends it a `GatewayQuery`, which the client library and the FIX gateway pass on to the other gateways while they stay
logged in. They move only to one that reaches the missing partition; see also [bug 294](294-split-hides-partition.md).

**What remains.** A client that forwards no queries, such as a released library, can find out only by leaving. It is now disconnected in such a split once a request
waits, so its cancel is answered, as with fbfc45e. It is therefore also disconnected, at intervals that grow to 24 s, if a gateway and a partition have gone silent
together. If a split refuses connections, which is how exited processes look, it stays.

**Test.** In `GatewayIsolationTest`, `shouldMoveAMemberWhenEachSideOfASplitHasOnePartition`,
`shouldKeepAMemberWithAWaitingCancelWhileReplicasAndTheOtherGatewayAreSilent` and `shouldDisconnectAMemberWithoutQueriesInASplitOnceItsCancelWaits` pass, as does
the FIX `GatewayCutTest`.
`shouldDisconnectAMemberWithoutQueriesWhoseCancelWaitsWhileAPartitionAndTheOtherGatewayAreSilent` and `shouldHoldTheCancelOfAMemberWithoutQueriesUntilASplitThatRefusesConnectionsEnds` assert the limit.

**Cost.** Three messages in protocol 3. While a partition and a gateway are both unreachable, each member has a connection to every other gateway, with ten queries a second.
