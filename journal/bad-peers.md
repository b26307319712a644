# Bad peers

One connection must not be able to stop a node or delay other members. The framing already refused malformed input. Nearly
all defects were unbounded resources, and reading the code found more of them than fuzzing did.

All timings are from a shared 32-core machine at a load average of 40 to 70, with JDK 17. Only their ratios mean much.

## Limits

| Problem | Choice | Rejected |
|---|---|---|
| No limit on unauthenticated connections | 4,096 per port; close the oldest | Refusing the newest lets idle sockets lock members out |
| With `ulimit -n 600` and 1,000 idle sockets, a gateway used 102% of a core on failing accepts and its status was `down` | Keep 256 descriptors free, and pause 100 ms after a failed accept: 3.5% and `up` | The pause alone leaves a replica unable to open its next segment |
| Any number of connections and journaled logins per account | 4 connections; a token bucket of logins | A login deadline: the connection limit makes it unnecessary |
| `loginNumber` 2^31 - 1 locked a session out for the day, with its orders open | A maximum that rises by 100 a second | A fixed maximum moves the problem. Limiting the step in the matcher changes the journal's rules |
| Limits per connection add up: 2,400 x 2 MiB of reports, and 18 MB of held cancels per session and partition, on a 1 GiB heap | A check every 250 ms disconnects the largest past 256 MiB | Lower limits per connection would send fast sessions to replay. A shared counter costs on the hot path |
| Buffers kept the size of their largest burst | Members' buffers are freed after 30 to 60 s of low use | The same for internal links would page-fault at the start of a surge |
| A WebSocket could buffer 256 KiB before login | 16 KiB | |

The rising maximum reaches 2^31 after 17 days, so a cluster left on one trading day for longer has a fixed one again.

## Fuzzing

The targets use the simulator's cluster, so its invariants and the history checker are the oracle. One cluster takes 200
inputs, and each connection to the order port gets a fresh session, which keeps inputs nearly independent.

Findings:

1. `SubscribeJournal` at a position inside an entry put the primary in an infinite loop: it read payload bytes as a record
   length of 0. The fixed mutations found it. If such a position is no longer cached, it is still taken for damage, and the
   replica asks its peers for a repair until that connection closes.
2. `StreamOpened` with `nextReportSequence` 0 threw out of the client's event loop. Jazzer found it.
3. A false alarm: the simulator's `BUSY` invariant assumed positive request IDs.
4. Another: on SIGTERM, Jazzer closed the target while the fuzzing thread still used it. The two are now synchronized.

After the fixes, `testing/simulator/fuzz` found nothing more:

| Target | Executions | Seconds |
|---|---|---|
| `order` | 570,997 | 121 |
| `feed` | 1,112,939 | 91 |
| `link` | 96,093 | 121 |
| `replication` | 67,785 | 121 |
| `itch` | 1,365,435 | 91 |
| `glimpse` | 1,397,403 | 91 |
| `websocket` | 344,853 | 121 |
| `order-client` | 448,920 | 121 |
| `feed-client` | 618,669 | 121 |

Jazzer 0.30.0's `Unsafe` hook throws a `NullPointerException` in Netty's queues, so hooks apply to our own packages only.

## 2,400 logins at once

`benchmarks/login-storm 2400 30000 10`, on one gateway and one partition, without spinning. 100 other sessions trade. Each
version ran at the same time as the one before it. Every run checked clean, with no `BUSY`.

| Version | Others' worst latency during the logins, ms | During the logouts, ms | Longest acknowledgement gap, ms |
|---|---|---|---|
| Four accepts per iteration | 144, 140, 133 | 142, 92, 100 | 110, 73, 74 |
| A socket's first two reads are queued, eight per iteration | 37, 54, 41; 41, 36, 51 | 158, 120, 141; 142, 133, 155 | 66, 102, 52; 65, 50, 58 |
| Closes are queued too | 53, 35, 40 | 78, 107, 73 | 73, 48, 36 |

Two 12 s runs with a single login had gaps of 40 and 41 ms. The gap covers the whole run, whose first second is cold, so
the latency columns say more. Their worst latency around that login was about 10 ms.

The wrong guess was that limiting accepts limits the work. Clients answer their challenges in batches, so the responses
arrive together anyway. The last version also stops compiling a regular expression and searching a list at each logout;
those were not measured apart. What remains has not been profiled. The simulator's `ReconnectionTest` passed throughout,
because simulated time does not charge for computation.
