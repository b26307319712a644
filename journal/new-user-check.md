# Following the manual as a new user

The README, the installation page, the runbook, the trading day, maintenance and the FIX guide were followed from a fresh clone,
without knowledge of the code. The machines were 127.0.0.2 to 127.0.0.6, and the first three had their own copy of the
cluster directory. The systemd steps were not run, and every cluster was given a `--base-port`.

## What went wrong

| Finding | Change |
|---|---|
| A FIX engine had all of the previous day's orders entered again | [Below](#orders-of-the-previous-day) |
| A default cluster on few CPUs needed seconds per order in its first run | [Below](#compilers-on-small-machines) |
| Selecting `role == "primary"` in the status also gave a FIX gateway, which has no `partition` | Its role is `up`, with a separate `shard_role` |
| `next-day` with pinning: `taskset -a` failed part of the way, presumably because a thread had just ended | Up to three attempts. Seen once, and not reproduced |
| Each day switch logged `wrong password`, since the links' secret depends on the day | The message names both possible causes |
| A spreadsheet's `Total` row became a symbol | Refused as the last row. Recognizing it by its sum would refuse the prices 10, 20 and 30 |
| SIGTERM to `wex node --host` printed `exited with status 143` for each node | `stopped NODE` |
| The option list scrolled a usage error off the screen | Omitted |
| An operator's copy of the directory silently had an old password | Documented: only `wex admin` refreshes it |
| The changelog had two contradictory upgrade procedures | One |

A drain, a replaced host, an added gateway, a parallel restart, a next day with a second partition and a recovery over three
directories worked as written. So did the next day with pinning, matcher threads and warm-up; both days checked clean. Three hosts
no longer get both relays on one.

Of 397 variants of eight input files, none crashed a reader or was misread. The total row was caught only because the sample's sum
was off the tick. Integers as `1.0` or `1E+00` and extra columns in `members.csv` stay refused, with line and cause.

## Orders of the previous day

QuickFIX/J with the sample configuration stayed connected through `wex admin next-day`. It logged out with `MsgSeqNum too low`, but
each attempt used up some of the exchange's numbers. After six seconds they had reached the engine's, the Logon succeeded, and the
engine answered the ResendRequest from 1 with every order of the previous day. Their ClOrdIDs were free again, and only the
closed market kept them out of the book.

| Option | Result |
|---|---|
| Require MsgSeqNum 1 in a day's first Logon | Locks out an engine whose first Logon was refused or lost in a failover |
| Compare OrigSendingTime with the day's start | Depends on the member's clock, which may be off by 120 s |
| Compare SendingTime minus OrigSendingTime with the day's age | Chosen. Exact to about two seconds |

With the market open, the same engine now gets a Reject for the old order, and its new one is accepted.

## Compilers on small machines

The question was whether the latency came from the JIT compilers or from other work on the machine. It is the compilers: on idle
CPUs, C2 took 20-24 of the nodes' 70 CPU seconds in the first run on 8 CPUs, and 31-45 of 59-81 on 2.

Each run is a fresh default cluster with 8 s of `steady` native load, then 8 s from two FIX sessions, on JDK 17.

| Each alone, for all JVMs; 8 CPUs, 50,000/s, one run | Busy | p50 ms | C2 CPU s |
|---|---|---|---|
| No change | 7.4% | 105 | 20 |
| `CICompilerCount=2` | 4.0% | 112 | 35 |
| Compiler threads at nice 19 | 11.2% | 102 | 29 |
| Tier 4 thresholds times 50 | 0.4% | 10 | 2 |
| C1 only | 0.0% | 4 | 0 |

A lower priority was the first guess. It probably fails because each detached node is its own scheduling group, within which alone
nice counts, and because it slows C1 too.

C1 only is now the default for loopback nodes that outnumber the CPUs and do not warm up. Below 8 CPUs the load generator follows,
since C2 raised its CPU time on 2 CPUs from 8 to 20 s. Three alternating runs each; one new run each on 2 and 4 CPUs still had C2 in
the generator, and the 4.4% is from it.

| CPUs | Load | p50 ms, old | new | Busy, old | new | Start s, old | new |
|---|---|---|---|---|---|---|---|
| 2 | native 5,000/s | 3,267-9,044 | 26-68 | 0-4.9% | 0% | 45-62 | 37-50 |
| 2 | FIX 1,000/s | 105-3,242 | 19-67 | 0-23.5% | 0-4.4% | | |
| 4 | native 20,000/s | 4,583-6,545 | 11-15 | 0-1.1% | 0% | 22-32 | 17-18 |
| 4 | FIX 2,000/s | 37-41 | 4-7 | 0-1.0% | 0% | | |
| 8 | native 50,000/s | 47-105 | 3-5 | 7.4-13.0% | 0.2-0.4% | 14-16 | 10-11 |
| 8 | FIX 5,000/s | 12-16 | 2-4 | 0.5-1.8% | 0% | | |

The p99 of a first run is still 76-907 ms, as nothing has warmed up.

**The cost** comes later. At 150,000/s on 8 CPUs, the first 20 s had a p50 of 690 ms with C2 and 24 ms without. The next three
runs on the same cluster had 10-13 ms with it and 20-24 ms without, and up to 0.1% busy against 1.4%. At 500,000/s both fall 12 to 13 s behind.
A cluster on one small machine is for trials and tests, so the first minute decided. Clusters on real hosts keep C2.

`wex demo` checked clean on 2, 4 and 8 idle CPUs, with a p50 of 17, 6 and 5 ms. On 8, busy replies fell from 6,449 to 448 (one run
each). It also checked clean on 14 CPUs at a load average of up to 103, with a catch-up of 450 ms but a p50 of 7 s. The earlier
`FEED_CATCH_UP` failure there was not reproduced.
