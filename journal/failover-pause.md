# The pause of a failover

**Problem.** At the peak, a killed primary left a gap of 50 to 70 ms, no less than a frozen one, although a handover takes 7 ms. A frozen gateway kept its members from canceling for 2.4 s.

## A killed process is silent before it is closed

**Wrong guess:** cold election code. The warm-up already runs elections. But Linux frees a dying process's memory before it closes its files, so the peers see nothing meanwhile. From SIGKILL to the end of file, one run each on a busy host:

| Process | Memory in 4 KiB pages | ms |
|---|---|---|
| Empty | | 0.4 |
| 600 MB; 1,500 MB | all | 38; 104 |
| The same in huge pages | none | 4.9; 7.0 |
| A replica, with `glibc.malloc.hugetlb=1` | 215 of 647 MB | 35 |
| Also `top_pad` of 8 MiB | 94 of 780 MB | 19 |
| **Also `arena_max=1` instead** | 52 of 586 MB | **10** |
| A gateway: with `hugetlb=1`; with both | 192; 44 MB | 19; 8 |

The small pages were in the arenas of other threads, mostly the compilers'. With one arena, threads share a lock, but the order path does not call `malloc`.
At the peak, 18 ms remained.

The memory is freed by its last user, so `AsyncTeardown` adds one: a child that shares the address space and only sleeps, as in QEMU. The peers now log the close 1 to 4 ms after the SIGKILL, whatever the memory.
The child needs no code of its own: it runs the C library's `pause`, and a pipe with `O_ASYNC` kills it when the node's files close. A child that shuts the sockets down would have needed a JVM and every descriptor.
A private file table for the event loop's thread would have hidden its files from the workers. None of this helps when a machine fails, which is the frozen case.

## Round trips

- The voter's response now names its journal's end, so the winner streams its first entry at once. That saves one round trip, 3 ms between small machines.
- A handover's successor stores the next epoch while the old primary still trades, which takes one sync out of the gap. With 1 ms between replicas, the simulated gap had just exceeded the 5 ms for which a gateway holds an order.
- A backup's timeout has its own timer. A sleeping loop used to notice it at its next heartbeat, up to 10 ms later.

## One failure detector

`FailureDetector` is the replicas' rule, a minimum plus three times the decaying peak delay, and now also times gateways' link probes, sessions' gateways and FIX gateways' reachability queries. The mean and deviation of RFC 6298
forget a stall within ten samples, which is too soon for a host that stalls every second. One addition: a timer that itself runs late extends the timeout once, since on a shared host the peer was probably paused too.
Counting silence on the running clock was rejected, because a late wake-up discounts the whole sleep before it.

Gateways and journal followers now share one `LagDetector` for journal positions. Still separate are the connections' idle timeouts, `PortWatchdog`, which runs in another process, the 2 ms timeout of a report source,
a follower's timeouts for silence and progress, and the feeds' four (`FeedConnector`, `ChildLink`, `Freshness`, `FresherSiblingMonitor`). The feeds' timeouts are fixed by the promise of a second, so a timeout that grows with noise would break it.

## The standby connection

Silence alone does not show whose fault it is, and moving for the member's own network or a common overload would cause a storm of logins. So the library probes both gateways after 40 ms, and moves after 80 ms only if the standby's has
answered at least 10 ms earlier. Only a session with an unanswered request does so; idle ones keep the 2 s timeout. Each move lengthens the next timeout. A standby's heartbeats are 5 s apart, since ordinary ones would double an idle gateway's work.

**Failed.** Opening the first standby 0.75 to 1.5 s after the login stalled the load generator and the gateways for 25 ms in the first second of each run. It now opens with the login.

**Failed.** Single sessions left healthy gateways: in two of eight surges on one machine, and three times on small machines. The probable cause is a lost packet, which silences one connection for 200 ms; a surge retransmits about 8,000 segments even on loopback.
A simulated loss does the same. The library now opens one more connection to the silent gateway after 60 ms, and stays if that completes its handshake.

**Cold code did matter in the client.** A session's first resend linked a record's `hashCode`, for 70 ms on a busy host. That method is now written out, and the load generator's warm-up reconnects its sessions.
With both, the longest cancel after a killed gateway was 88 ms instead of 146, in one run each. They were not measured apart, and the frozen case got worse on a contended host.

## Cold code after a gateway's failure

A sampling profile of each process, cut to the 50 ms after the kill at half the surge, showed no wait for a timer or a round trip. It showed the interpreter:

| Finding | Change |
|---|---|
| A login took about 0.2 ms in the gateway, and its replay ran cold in the replicas. The warm-up had a few dozen logins | It now restarts clients for a second |
| The client wrote each stream's history as text and parsed it again, and indexed every unanswered replace | Neither is done, unless a partial cancel needs the index |
| The first reset connection, and the first `OrderCredit`, each discarded the compiled code that reads frames. It then ran in the interpreter for up to 50 ms | `ConstantPoolResolver`, and resets in the generator's warm-up. The next profile had no discarded method |

**Wrong guesses** about that last one were that the classes were not loaded, and that Java 17 checks protection domains between JAR files. A test of 20 lines showed that neither preloading nor `-Djava.security.manager=disallow` prevents the trap.
The compiler wants the reference in the caller's constant pool to be resolved. The changes were not timed apart: the host's noise was larger than each.

## Storing the next epoch in advance

The epoch's sync was at most 2 ms in a profiled election, and elections took 2 to 10 ms. It was not moved ahead. A restarted replica cannot tell whether it has used its stored epoch, so it must either start above the primary's, which deposes that
at every restart, or keep two epochs. Then two recovering replicas must adopt the higher, which turns a backup's restart during another's recovery into a cold election, or pass on a floor for all later votes. Neither is worth one of a failover's three syncs.
The thread that writes the epoch got the order path's short time slice instead.

## Measured before the teardown process

`benchmarks/failover FAULT 1500000 9` on 32 cores, unchecked, every run. The second series has the two changes to the client. A star marks a contended host. The runs refused 4 to 27% of the requests, also before their faults.

| Fault | Third release or earlier, ms | First series | Second series |
|---|---|---|---|
| `kill-primary` with all arenas: gap | 50 to 70 | 63\*, 52 until the sockets closed | |
| `kill-primary`: gap | | 43\*, 26 until then | 45\*; 34 |
| `freeze-primary`: gap | 54 | 47 | |
| `kill-backup`: gap | 6 | 21 | 42\*, with gaps of 31 before the fault |
| `freeze-backup`: gap | | | 11 |
| `kill-gateway`: longest cancel | 40 at 10,000/s | 146 | 88\* |
| `freeze-gateway`: longest cancel | 2,435 at 10,000/s | 147 | 171\* |

The goals of 20 ms for a killed primary, 10 ms for a killed backup and 40 ms for a killed gateway are not met, and 150 ms for a frozen one only once.
The gap of 34 ms was 18 until the sockets closed, 10 for the election and 5 until a gateway had the new primary. 
After a gateway's failure, the busiest session had 13,000 and 23,000 requests to resend, and their answers took 60 ms.

In simulated time at 200,000 messages/s, a session's cancels are answered 2 ms after its gateway's socket has closed, a partition resumes 3.5 ms after its primary's has, and a silent backup leaves a gap of 3.3 ms.
So the rest is CPU time or the shared kernel, not round trips.

## Measured with it

Two faults per run, unchecked, from the load's history. A gap is the longest within 0.7 s of the fault, at 0.1 ms; late answers of the old primary can split one. The three series at half the surge had successive commits, and shared their disk with builds.

| Fault | Half the surge on 16 CPUs, ms | The surge on 32 quiet cores, ms | Goal |
|---|---|---|---|
| `kill-primary`: gap | 10, 8, 6 | 2.2, 2.5; at most 7.6 and 3.3 in the whole run | 20 |
| `kill-primary`: longest cancel | 45, 38, 29 | 51, 29 | |
| `freeze-primary`: gap | 48, 58, 53 | 60, 45 | 60 |
| `kill-backup`: gap | 0.9, 1.6, 5.4 | 0.7, 0.4 | 10 |
| `kill-gateway`: longest cancel | 29, 51; 24, 28; 50, 29 | 79, 93, 70, 57 | 40 |
| `freeze-gateway`: longest cancel | 130, 119, 197 | 136, 156 | 150 |

An earlier series at the surge, on a host that withheld 1.6 to 4.7 cores, had gaps of 11 and 113 ms for a killed primary, 43 and 116 for a frozen one, and cancels of 80 to 543 ms. Its runs refused 1 to 68%, much of it before their faults.

**What stands in the way.** In the surge, the 94 sessions of a killed gateway had their streams open again after 47 to 67 ms. A login takes three round trips through loops whose ordinary longest cancel is 12 to 15 ms, and the remaining gateways gain a fifth more load.
The warm-up also reaches only 67,000 to 164,000 of its 500,000 reports when all nodes start on one machine. Journaling the login without the first status, and sending cancels behind it, would save two of those round trips.

In all three runs at half the surge that froze a primary and then killed one of four gateways, cancels later waited 0.3 to 0.7 s. That was [bug 570](bugs/570-former-primary-states-a-queue.md).

## The client's share of a gateway's failure

Profiles of the 50 ms after a kill, at half the surge, showed gateways and replicas with idle time, and a login that took them 6 ms. The generator has all 75 sessions of a gateway on one thread. That thread needed about 10 ms to close
and log in, as long again to resend, and lost its CPU to the compilers for 4 to 8 ms at a time. So most of this figure is the client's, and a member with a few sessions has little of it.
**Wrong guess:** the status round trip before the login is journaled. It is about 1.5 ms.

| Cumulative | The last stream opened after, ms | Longest cancel, ms |
|---|---|---|
| Before | 29, 47 (profiled), 95\*, 52\* | 33, 54, 158\*, 62\* |
| **The login and the resend are each written at once**, instead of after the other sessions' | 24, 49\*, 37, 43, 18 | 51 (from a later stall), 204\*, 42, 48, 21 |
| The generator's warm-up has 300 sessions and a standby gateway (not kept) | 28, 30 | 45 (from a later stall), 37 |

A star marks a run that refused orders before its fault. The host's noise is larger than either gain. The warm-up would change only the generator, and so no member's wait. The goal of 40 ms is not met.

## Ten thousand sessions

150,000 messages/s on two partitions, one run each. All sessions had logged in 5.7 to 6.4 s after the generator's start, against 4.1 to 4.3 s for 600.

| Host | Gateways | Busy, % | p99 of a second without refusals, ms |
|---|---|---|---|
| 16 shared CPUs | 2 | 2.9; 2.1 and 1.1 after the time slices for writes | 6-8; 12-31 |
| The same with ZGC | 2 | 5.9 | 31-36 |
| 32 contended cores | 2 | 16; 28 with ZGC | none |
| 32 quiet cores | 4 | 0.52 | 5-38 |
| 600 sessions, on the first and the third | 2 | 0; 0.05 | 4-10, once 23 |

The goal of 0.1% is not met. Two gateways' loops are 89% busy, two thirds of it in the kernel. And a session is about 130 small objects, so the young collection after the logins takes 70 to 170 ms in a gateway, and 46 to 59 ms in a replica, which can cause an election.
A larger initial heap removed a gateway's full collection of 170 ms, by calculation, and the check of members' memory, which took 2 ms four times a second, now runs in steps.
