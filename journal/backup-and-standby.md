# Backup, restore and the standby site

## Problem

There was no backup command. A `tar` of a running cluster is inconsistent, and restoring even a stopped one took two recoveries for each partition, manual changes for FIX, and canceled every order. A move to a second site
took over 20 manual steps.

## One follower for both

A fourth member of the replica set was rejected: three is fixed on the wire, and a distant member would have to be kept out of every quorum rule. The publishers' stream already sends only committed
entries at the reader's pace, so it moved into the replication library, and every replica serves it on its replication port, FIX shards included.

| Question | Options | Choice |
|---|---|---|
| Compression | The connection's LZ4 runs on the event loop and skips frames over 60,000 bytes. Zstandard level 1 gives 1.48 on stored journals, at 196 MB/s, which is 0.7 ms a batch | Zstandard on a worker, one batch in flight, every 10 ms |
| What a backup copies | Only the journal, which the restore must replay whole; or replay it while backing up, with a replica's memory; or also copy a snapshot and the output log up to it | The last. The backup host needs no state machine |
| What a standby copies | As a backup, about 60 bytes a message; or the journal alone, 20 to 26, and derive the rest | The last. Its directory is then a replica's, and a promotion is a restart |

## The cut

A shard that has a report which its partition lacks halts that partition, so the shards' copies stop first. The first idea was to stop each partition at the committed position that its source reports. That is
wrong: a backup replica can know of a commit before the primary does, so no single replica's position covers what a shard has seen. Any committed entry is in two of three journals, so the backup asks two replicas for
their ends, committed or not, and follows until it has passed the higher one or reached a later epoch.

The partitions are then a few milliseconds ahead of the shards. In the first system test, 6 reports concerned orders that the shard had never journaled. The shard already handled that for a lost journal, so a
restore sets the same flags. An exact cut would have to parse both journals, and a standby could not have one without going back.

FIX sequence numbers cannot continue after a loss, since the member may have received numbers that would be assigned again, and would silently skip the News. Jumping ahead needs gaps in the message store.
So the session requires a reset, and the Logout says why.

## Recovery numbers

Two restores of one backup cannot know of each other, nor of a recovery in the lost entries. So the number is at least the day's age in units of 10 s, measured from the journal's first entry, which all copies share.
Midnight of the trading date was rejected, because that date can be ahead of the clock. The field has 16 bits, so the clock's part ends after three days.

## Promotion

The first design of a planned switch had two stages: stop the gateways and FIX ports, let the standby drain, then stop the replicas. It needed every gateway's cooperation, and cancel on disconnect kept appending
entries. Instead everything stops at once, by one stored role, and the command copies the rest of the most advanced old journal, as an election would have chosen it.

At first the command gave the old site 3 s, and went on with two replicas of each set. On an overloaded machine that turned a planned switch into one that canceled every order. It now needs all
three unless the operator states that the site is fenced.

The role is in the published configuration, so a node that was down learns it like any other change. The fork is appended by a request to the fenced replica, and not at its next start from the
configuration: a replica that later lost its disk would have appended it again at position 0.

The old site rejoins by the standby's own rule, mirroring a site of a higher generation, so there is no command for it. It keeps its data if the successor has its last entry.

## The site token

A site that reaches members but not its successor used to rely on the operator's fence alone. Now each login gets the site's generation with an HMAC, and the client library shows the last one at its next connection.
Signing only the generation was rejected: a rehearsal's restored copy has the same secret, and its token would have fenced the real exchange. So `site.toml` has a random ID, which a restore drops.
The gateway closes the connection instead of rejecting the login, which would end the session. It asks its replicas to fence on the condition that their generation is lower, since it may itself have missed a switch back.
The library does not carry the token to other gateways unasked, so the old site trades until some member reconnects to it.

## In the simulator

The steps of `wex cluster promote` are behind `OperatorClient`, so the simulator runs them against the production `SiteMonitor` and nodes. The configuration store is a model, because the real one syncs about 25 files for each change.
One run crashes at step 1, repeats the command, switches back with a crash at step 2, and so on. 12 further sets of seeds passed. FIX shards and the restore's configuration files are left to the system tests.

Listing the steps showed two wrong statements of a repeated command. It took its own first fork for the last surviving entry, and so printed no loss. And it said that open orders were kept, although that fork had canceled them.

## Measurements

One partition at a steady 300,000 messages/s, on 12 CPUs of a heavily loaded virtual machine. The standby had 4 more, over loopback. Runs of 12 s alternated.

| | Without a standby | With one |
|---|---|---|
| Median latency, ms | 4.4, 3.7, 1.4 | 5.1, 1.4, 2.9 |
| Cancels' p99, ms | 53, 20, 73 | 24, 10, 42 |
| Busy | 7.2%, 2.5%, 1.5% | 5.3%, 0.4%, 5.3% |
| Lag, median and maximum of 50 samples, ms | | 28 and 46, 24 and 41, 28 and 40 |

The noise hides any cost below a factor of two, so these runs do not show that it is under 5%. With 40 ms round trips in simulated time, the lag stays under 100 ms.
A backup of 525 MB of journal under that load took 17 s and 372 MB.

### With 40 ms between the sites

`benchmarks/standby SCENARIO 750000` puts a delaying proxy between the sites. Both sites, the proxy and the generator shared 16 CPUs and one disk, on a host with a load average of 80, so the generator fell seconds behind and
reached 400,000 to 750,000 messages/s. The proxy loses no packets and has no congestion window.

| | Measured |
|---|---|
| Lag at the peak, median and maximum, ms | 107 and 512, 47 and 124, 47 and 124, 77 and 302, 50 and 74, 55 and 693 |
| Catching up under that load, after a cut of 9.4 s | 5.0 s |
| CPU time of the active site and the generator, µs per message, with the standby on other CPUs (`benchmarks/surge-costs 750000 15`) | 18.2 and 18.2 without, 18.5 and 18.0 with it. Compressing for the standby takes 0.32, or 1.7% |
| Median latency in those runs, ms | 17 and 7.6 without, 7.4 and 819 with it. The hypervisor withheld 0.66 cores in the last |

Polling loops hide a part of any cost, and the latencies show only the host's noise.

### The cost to the surge

A standby on the same machine takes the surge's CPUs and doubles the writes to its disk, and separate runs differ by far more than 5%. So `benchmarks/standby-cost` connects the production followers, three for each set, and discards their entries.
It switches them on and off each second of one peak, and reads the gateways' `order` latency for each 350 ms. That still charges the first site for their decompression and reconnections. 32 AMD EPYC cores, 1.5 million messages/s, unchecked:

| | p50 without and with, µs | Cost | Steal, CPU seconds |
|---|---|---|---|
| Before (medians) | 2,283 and 2,920; 2,367 and 2,886; 1,719 and 2,150 | 28, 22, 25% | 23, 14, 4 |
| After (medians) | 2,777 and 3,030; 2,185 and 2,637; 2,014 and 2,274 | 9, 21, 13% | 21, 19, 14 |
| The same runs as geometric means, without two intervals at each end of the peak | | 8, 3, 2% | |
| A later run by that rule, on another host | 2,432 and 3,737 | 54% | 34 |

**The compressor ran on the replica's pinned CPU.** A thread inherits the affinity of the one that starts it, and this one started with the first follower. So did those of `find-order`, GLIMPSE and snapshot transfers. One unpinned thread now starts every worker.

The rule of the third row was chosen after seeing those runs: the intervals at the ends had favored the half without followers, and a median jumps with the phase of a snapshot. In the later run, five of 14 intervals with followers and two of 13 without had stalls, and the others cost 3 to 47%.
**So a cost under 5% is not established.** What remains is 0.5 cores of compression, and two copies and a socket write of each batch on a backup's loop, three times over. One stream for each set, which the standby passes on to its peers, would leave a third. That was not built.

With a real standby on the same cores, the lag at the peak was 43 ms at the median in two runs, and 54 and 55 at most.

### A kill at the full rate

`benchmarks/standby kill 1500000 26`, with the standby's files in memory: `promote` took 9.0 s, the first cancel 10.6 s, and the load traded on at the second site. All 30 million requests were answered.
`wex check` calls a void report a loss, so a temporary patch counted those apart: 40,489 reports at the ends of 1,194 streams, and 371 books. No other report was wrong, but the last 4,095 before such an end may be uncompared.
Four groups of books differed, each across the promotion: the promotion halts the market before it moves the sequences, in one entry, so the checker compares a void book with that of the halt. A run at 100,000 messages/s had 297 such groups, and was safe once the patch passed over the halt.
Subscribers missed the one-second catch-up, as [below](#the-time-of-a-promotion).

### The time of a promotion

The first one, after 637 MB of journal, took 35 s: 10 s waiting for a snapshot in progress to end, 7 s of warm-up, and 11 s replaying from the last snapshot. These are single runs of `benchmarks/standby kill`:

| Change | Journal of a partition | Until the command ends |
|---|---|---|
| None | 103 MB | 35.3 s |
| A standby warms up at its start. When fenced, it abandons a snapshot in progress and saves its live state | 97 and 69 MB | 19.3 and 17.2 s |
| The command evens out the three journals | 70 MB | 11.7 s |
| The same, later in the day | 394 MB | 13.4 s |

Handing the state machine to the new replica in memory was the first plan. The snapshot was 9 MB, loads in under a second, and also survives a crash in the promotion.
It had a cost that was not foreseen: two replicas that lacked 21 kB were behind their primary's snapshot, and spent 5 s downloading and installing it.

Of the 11.7 s, 3.9 were the command's start and its 3 s wait for the old site, 4.6 were two changes of the configuration, for which 17 nodes shared one lock and a busy disk, 1.1 the snapshot and the fork, and 2.1 the start and the election.
A shorter wait would more often turn a slow old site into a lost one.
The command also waited its whole `--timeout` for a drained or dead gateway. It now gives the nodes that it can do without 3 s.

In a rehearsal from the release archive, `wex check` found a load run across a promotion safe, but a subscriber that had not been reading needed 4.9 s to catch up at the new site, against the promised second.
That is the outage plus [bug 19](bugs/019-all-publishers-restart.md). In a reproduction with 200 subscribers, the longest catch-up was 4.6 s. The cold election came 4.3 s after the kill, the new site's publisher was current 1.0 s later, and its relay
after another 0.06 s. So subscribers that resumed during the outage missed the second that restarts at the election. Their books were marked stale.
