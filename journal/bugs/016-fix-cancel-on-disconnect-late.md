# Bug 16: Cancel on disconnect is late while a FIX shard is down

Status: a limit.

**Found by.** A review of the documented limits against the requirements.

**Symptom.** The orders were canceled up to 8 s after the grace period. Now a period of 5 s or more ends on time once the failure is
noticed, which takes up to 3 s. A shorter one still lasts 5 s.

**Cause.** The partitions see only that the native login has ended, and added 5 s to the period.

**Attempts.** They now wait for the larger of the period and 5 s. A silent shard looks the same to them as a connected member whose link is
moving away from a silent order gateway, which takes over 2 s. Canceling sooner would cancel that member's orders, which the guarantees
forbid.

A proof of an exit was built and reverted. A partition's primary applied the short period once two of the shard's replication ports, which
had accepted before, refused connections. On real processes, a period of 1 s then ended after 1.07 s. But a firewall that starts to reject
looks the same. Together with a silent order gateway, that canceled a connected member's orders, whereas the delay is within the bound that
fbfc45e promised.

**Why no fix exists.** Requiring every order gateway to see the refusals too does not help. Take a grace period of 1 s and two histories:

1. The shard's three processes exit. Its member is disconnected, and the cancel is due after 1 s.
2. A firewall resets and rejects all connections between the shard and the other nodes for 3 s. The member stays connected, and must keep its orders: fbfc45e
   promised at least 5 s.

For the first second, every node outside the shard sees the same resets and refusals in both. Only those nodes can cancel in the first, so they would in the second too. A shard
that disconnected its members whenever it reached no order gateway would make that cancel legitimate, but the guide promises that the connection outlasts such a failure.
Only a witness on the shard's hosts could tell the two apart, and none is left after a power loss. For the same reason, a connected member's orders are canceled if
its shard reaches no order gateway for longer than the wait, as with fbfc45e.

**Test.** `CancelOnDisconnectTest` in `wex-fix`, in which `shouldExtendAShortGracePeriodToFiveSecondsWhileTheShardIsDown` and `shouldCancelWithinEightSecondsOfAShardsSilence`
assert the limit. `shouldCancelNothingIfAnOrderGatewayFailsWhileTheShardRefusesThePartitions` has the case against that attempt, and
`shouldCancelNothingWhileAFirewallBrieflyRejectsTheShard` the second history.

**Cost.** None.
