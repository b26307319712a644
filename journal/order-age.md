# The age of an order

[Two limits](two-order-limits.md) have since replaced the single estimated wait and its path delays.

The 5 ms limit covered only the time for which a gateway held an order. With both backups paused for 1 s at 20,000 orders/s, 6,070 orders were
accepted up to 1 s late, and nothing measured a wait in a socket or in a resent window. Four limits counted inputs; none looked at their age.

## Measuring the wait

| Part | Options | Choice |
|---|---|---|
| Member's socket | Kernel timestamps; the library's send time; the last empty poll | The last empty poll. Java has no kernel timestamps, and plain TCP members send no time |
| Idle gateway | Count the whole sleep; count none; sleep at most 1 ms | The last. A poll that returns after 60 ms does not say whether the process slept or was stopped |
| Gateway to primary | The primary's last empty poll; a minimum of one-way delays; the primary's clock from probes | Probes. Polls miss a link that stalls and then retransmits, and refuse fresh orders after a pause |

The clock offset is a lower bound, which decays by 200 parts per million, so a delayed reply cannot make an old order look new. A probe's reply says how
long it may have queued, and a sample raises the estimate only by what is left. Otherwise a standing queue would become distance within a second.

## Wrong guesses

- **An empty socket does not mean that the old input has ended.** After pausing a gateway for 1 s at 20,000 orders/s, 7,859 orders still traded, up to 0.89 s late. Only 110 KB had
  fit in the receive buffer, and the sender's kernel delivered the rest after reads of 35 to 63 KB that had emptied it. Now such a backlog keeps its age until a
  read is shorter than a segment, or for as long as the pause (at most 250 ms). The same test then gave a longest delay of 4.96 ms.
- **A cold JVM waits more than 5 ms.** On two shared cores, 6 of 35 first requests of five fresh clusters got `BUSY`. Every replica and gateway now runs a private exchange
  briefly, and a write after a slow iteration first checks that the socket is empty, since the answer to it would be dated from the iteration's start. Afterwards, 1 of 49 did,
  and 0 of 84 with the nodes' priority raised above the host's other work (load average 40 to 60 on 32 cores). It costs about 2 s of CPU time per node.
- **One probe is not enough.** A link through a backup has its connection setup in its first sample. The simulator's check of send times found orders up to 92 ms late.
- **A lost acknowledgement is permanent** once age closes the window. A new source of reports now always repeats its last one.

## Stopping at a stall

One window, freed by the acknowledgement that follows the reports, replaced the limits on unanswered inputs and on the primary's lag. The primary watches its own
entries, so an idle gateway also stops. Paused backups at 20,000 orders/s now leave 160 to 220 orders in the journal instead of 6,070.

The credit rate stays. Age alone acts only after 5 ms of queueing, in which one sender can fill the link for everyone.

## Sharing the window

Round-robin service did not protect a light sender, because a flood of cancels, which never expire, kept the window full. A session may now have four times the free part in flight,
as in the dynamic thresholds of shared-memory switches. Shrinking the window on latency was rejected: a slow sync looks like a queue, and would throttle a healthy surge.
A full socket is unambiguous, so that halves it. In a simulated flood on a link that had just become slow, the light sender got a `BUSY` in 13 of 30 seeds without that, and in 5 of 60 with it.
Those came from the unmeasured new latency: with the link measured first, it is 0 of 60.

On a real cluster that was not enough: a flood of cancels still gave another member 13 to 17% `BUSY`. There were two causes. The flooder's share was a standing queue of 5 ms, so a session with
more than a window waiting now gets an eighth of it. And its 250,000 held cancels were on the heap, where one collection took 285 ms; they are in native chunks now. Unsynced, four
floods of 2 s at 0.6 to 2.3 million messages/s then gave 1%, 0, 0 and 0, on a host so loaded that it gave 2.5% without a flood. Synced on a disk shared with other work, they gave 2 to 17%, with
stalls of 15 to 35 ms; the flood's own writes were not separated from the rest.

The cost of expensive orders is metered in the matcher. Feedback to gateways would come only after a whole window of them had been journaled.

## Sharing the event loop

A session that sent as fast as its gateway read still made a light session there `BUSY`. The window was not the cause: of about 1,000 light orders, 6 to 8 were held, but 56 to 83 were
over 5 ms old when they were read, and their mean age was 2.3 to 3.0 ms. Reads of 64 KiB made iterations take milliseconds, and an order is dated from the previous poll.
Now a member's read length halves when handling a read takes over 200 µs, and otherwise grows by 256 bytes.

These are the light session's `BUSY` shares in two runs of 1.5 s, with that of a session on the other gateway in parentheses. The cluster was synced, and ran with the quick compiler
on 8 CPUs of a host with a load average of 41 to 51. Without a flood, the shares were 0 to 1.5%.

| Flood | Before | After | Median `queuedUs` |
|---|---|---|---|
| 600,000 cancels/s | 49% (6%), 24% (2%) | 10% (4%), 9% (3%) | from 3,500 to 1,700 |
| 220,000 mass cancels/s | 3.5% (0.2%), 2.2% (0.6%) | 0.6% (0.3%), 0.9% (0%) | from 300 to 250 |
| 650,000 IOC orders/s | 25% (3%), 22% (1%) | 8% (2%), 4% (2%) | from 2,500 to 700 |

The flood's cancels were forwarded as fast as before, but fewer of its IOC orders were: 210,000/s instead of 280,000/s. The gain shrinks when the gateway is short of CPU time:
with a second cluster on the same CPUs, a cancel flood gave 22 to 63% (11 to 24%), against 39 to 62% (3 to 21%) before.

- **Shrinking on the loop's lag** instead of the read's own time would throttle the busiest session whenever many light ones make iterations long.
- **Growing by a quarter** overshot, because held input is cheap to read and costs its time later. The light orders' mean age was 1.2 to 1.6 ms instead of 0.6 to 1.0 ms.
- **Links to replicas have no quota**, since one carries the reports of all members. So the flood's reports of one sync are still handled in one iteration.

## The hedge that came too late

Under the default reply policy, one scripted scenario missed an `ACCEPTED` for 4 ms. The primary had delayed its acknowledgement by 1.9 ms to save a write, and the gateway then gave the
silent backup its full 2 ms. An acknowledgement now states its delay, as in QUIC, and the backup's time counts from when the input was matched.

## A forwarder's stalls are not distance

On starved CPUs, the independent check saw orders go live up to 111 ms after they were sent, with a `queuedUs` under 3,500. They had come through a backup that
had just restarted. The first guess was a timestamp in the future, but their reports arrived later still. A probe's reply stated the waits at the two ends of a link
only, so every sample of that detour included the forwarder's stalls. Their minimum became the path delay, which is excused in each order.

A forwarder now writes probes at once, and adds its own waits to the reply. A simulated forwarder that runs for 20 µs in every 10 ms reproduced the fault, and no longer does.
The real run has not been reproduced either way.

## Crowded hosts

The limit turns a host's scheduling delay into `BUSY`. A default cluster of 14 nodes on two virtual cores is saturated at any rate, because
each message wakes a dozen threads. Single runs on such machines, which differ by a factor of two:

| Two cores | First release | With the limit and synced journals |
|---|---|---|
| `wex demo`: busy | 0.1%, 0.6%, with a p99 of 70 and 473 ms | 68%, 70%; clean |
| 2,000 messages/s: busy, and cancels' p50 | none; 1.8, 2.2 ms | 49%, 68%; 34, 83 ms |

On eight cores, 40,000 messages/s had 0.5% to 34% busy synced, with a median of 3%, and 0.7% to 4% unsynced. A minimum interval between syncs
(1, 2 or 4 ms; 16 pairs of runs) made no consistent difference, so the syncs' CPU time is not the cause.

An idle cluster took 86% of a core there. Each gateway and FIX gateway woke every millisecond to detect pauses; now only one that can receive orders does.
Why cancels are slower under saturation is open. One suspect is that late probes open detours and resend windows, which adds load: a starved
gateway has been seen to change its link every 20 to 50 ms.
