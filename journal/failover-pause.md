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
A child process that shuts the sockets down would save the rest. It was not built: it costs a process per node, and does nothing for a machine that fails.

## Round trips

- The voter's response now names its journal's end, so the winner streams its first entry at once. That saves one round trip, 3 ms between small machines.
- A handover's successor stores the next epoch while the old primary still trades, which takes one sync out of the gap. With 1 ms between replicas, the simulated gap had just exceeded the 5 ms for which a gateway holds an order.
- A backup's timeout has its own timer. A sleeping loop used to notice it at its next heartbeat, up to 10 ms later.

## One failure detector

`FailureDetector` is the replicas' rule, a minimum plus three times the decaying peak delay, and now also times gateways' link probes, sessions' gateways and FIX gateways' reachability queries. The mean and deviation of RFC 6298
forget a stall within ten samples, which is too soon for a host that stalls every second. One addition: a timer that itself runs late extends the timeout once, since on a shared host the peer was probably paused too.
Counting silence on the running clock was rejected, because a late wake-up discounts the whole sleep before it.

The feeds' detectors, the connections' idle timeouts and those that compare journal positions are still separate.

## The standby connection

Silence alone does not show whose fault it is, and moving for the member's own network or a common overload would cause a storm of logins. So the library probes both gateways after 40 ms, and moves after 80 ms only if the standby's has
answered at least 10 ms earlier. Only a session with an unanswered request does so; idle ones keep the 2 s timeout. Each move lengthens the next timeout. A standby's heartbeats are 5 s apart, since ordinary ones would double an idle gateway's work.

**Failed.** Opening the first standby 0.75 to 1.5 s after the login stalled the load generator and the gateways for 25 ms in the first second of each run. It now opens with the login.

**Failed.** Single sessions left healthy gateways: in two of eight surges on one machine, and three times on small machines. The probable cause is a lost packet, which silences one connection for 200 ms; a surge retransmits about 8,000 segments even on loopback.
A simulated loss does the same. The library now opens one more connection to the silent gateway after 60 ms, and stays if that completes its handshake.

**Cold code did matter in the client.** A session's first resend linked a record's `hashCode`, for 70 ms on a busy host. That method is now written out, and the load generator's warm-up reconnects its sessions.
With both, the longest cancel after a killed gateway was 88 ms instead of 146, in one run each. They were not measured apart, and the frozen case got worse on a contended host.

## Measured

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
The gap of 34 ms was 18 until the sockets closed, 10 for the election and 5 until a gateway had the new primary. The election's one slow step is the sync of the epoch; storing the next epoch in advance is the next thing to try.
After a gateway's failure, the busiest session had 13,000 and 23,000 requests to resend, and their answers took 60 ms.

In simulated time at 200,000 messages/s, a session's cancels are answered 2 ms after its gateway's socket has closed, a partition resumes 3.5 ms after its primary's has, and a silent backup leaves a gap of 3.3 ms.
So the rest is CPU time or the shared kernel, not round trips.
