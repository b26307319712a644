# Bug 93: fill-or-kill orders with cancel-newest escape the partition's sweep limit

Status: fixed.

**Found by.** An independent tester of matching.

**Symptom.** Eight sessions read 19.6 million levels in 10 s against a bound of 5.05 million. Another member then got `BUSY` for 30 s.

**Cause.** The preview that the debt bounds stopped at the member's own order. The scan of levels that followed did not.

**Fix.** While the partition is over its limit, a scan of at most 26 levels (by default) decides before the order is accepted. It adds the
quantity of the covered orders that the order would remove, because those could hide a long scan. Shortening the later scan instead would
have changed the reason of a kill.

**Test.** `FillOrKillDebtTest`: `shouldRefuseALongScanBehindTheMembersOwnOrderWhileThePartitionIsOverItsLimit` and
`shouldRefuseALongScanThatACoveredOrderHides`.

**Cost.** A new version of the rules.
