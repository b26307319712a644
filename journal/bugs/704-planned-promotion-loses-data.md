# Bug 704: A promotion without `--old-site-is-fenced` loses data

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Finishing an interrupted promotion discarded a whole day. A relay on an earlier day, or a switch back after a resize, canceled every open order.

**Cause.** Nothing refused a lossy result. The command compared the day of every node with its own cached one, knew only the nodes in `site.toml`, and left its fork in the journals when it was interrupted.

**Fix.** Without the flag, the command activates the site only with [proof](../promotion.md) that nothing is lost. It takes the old site's day and nodes from that site's replicas, and lets a fenced standby follow again before it stops trading.
The fork waits in a file until the site is active, so an interrupted promotion changes no journal. `promote` at a site that is still active makes a fenced standby follow again.

**Test.** The first five tests of `PromotionLossTest`, its `shouldCopyAWholeDayThatTheStandbyHasMissed`, and the planted `accept-a-loss-without-the-flag`.

**Cost.** A fenced standby's `site.toml` has version 2, and the requests of a promotion have changed, so both sites need this release before `promote`.
