# Changing the source of reports

## Problem

A gateway took reports from one backup, and *hedged* with a second one when that was 2 ms late. Each hedge, its end, and each late probe subscribed or unsubscribed every session, and each subscription
brought a status and often a replay of two blocks. With 5,000 sessions on a gateway, that was a third to a half of its profile, made the next probe late, and refused 67 to 83% of only 2,000 messages/s.
A hedge also doubled the reports that the gateway read for 100 ms, just after a pause.

## Options

| Option | Verdict |
|---|---|
| Subscribe at all replicas, and drop the copies | Not built. It is the removed `both-backups` policy: twice the reading at the edge, which is the bottleneck |
| A flag per link, and a status for each session that has changed | Kept as the fallback. At the peak every session has changed, and each needs a round trip and the decoding of its open block |
| A flag per link, and a cache of recent frames | Chosen. The new source copies what is missing, in the journal's order |
| Hedging with that cache | Not built. A switch loses nothing once it needs no replay, so a second source and `HedgeLimiter` have no purpose left |

Every replica knows the gateway's sessions (`RegisterSession`), and keeps the last 4 MiB of live frames. `StartLiveReports` names the position of the old source's last acknowledgement. The cache takes 0.8% of a
primary's loop in a profile of 750,000 messages/s. Standby backups now acknowledge too, every 2 ms at most, so a gateway changes only to a replica that is known to be ahead.

Sessions that await a status or a replay are still subscribed singly, and so are those that a drop copy merges, because the merger needs a status from each new source. A new history subscribes all of them, since each login must be renewed.

`reply_policy` is removed. Commit 3ad01494 is the last that has it.

## Wrong guesses

- **The highest acknowledged position is not the one to continue from.** A new source can be behind the old one. A session that logs in meanwhile has then missed what lies between, so the position follows the current source, also downwards.
- **A link's earlier messages can still arrive after it becomes the source again.** They precede a gap, so its acknowledgements and statuses count only after the echo of the start.

## Gain

In the simulator, with 300 idle sessions and a paused source, no answer takes 5 ms, where reading one status per session would take 13 ms (`SourceChangeTest`). With 300 sessions, half the surge and 3% of the CPU time withheld,
this change alone gained nothing: 6.1% `BUSY` against 5.7%, one unchecked run each on a shared host.
