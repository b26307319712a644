# Independent promise check

`wex check` shares codecs and a client library with the exchange. These checks therefore used Python clients, an order book and a
checker that were written from the documents alone. They are not committed.

## Findings

No run lost or changed an acknowledged report, applied an order ID twice, or showed a book that never existed. The numbers
refer to the findings of each check below.

| Kind | Findings |
|---|---|
| Wrong results, fixed | A paused gateway rejected retries that had taken effect (5). A resent order took effect after its cancel (6). A FIX session's orders were canceled 53 ms early (12). Reports arrived before their own timestamp (19). A workload's cancel became a partial one (3) |
| Late feeds, fixed or reduced | WebSocket subscribers stayed on a relay that was cut off (13). The first WebSocket login stalled a relay (14). A subscriber's doubled timeout carried over to other relays (20) |
| Limits | Feeds cannot catch up while both publishers of a partition are down (7, 15). One catch-up failure was not traced (1) |
| Faults of `wex load` and `wex check` | 2, 4, 8, 16 and 21 |
| False alarms of the independent clients and checker | 9, 10 (probably), 11, 17 and 18 |

No check covered power loss, TLS, collars or `next-day`.

## First check: the native protocol and the binary feeds

### Promises

| Promise | Check |
|---|---|
| An acknowledged report survives and never changes | every sequenced report equals a final replay, taken after killing both primaries |
| A retried ID takes effect at most once; a `BUSY` ID never | effects are counted per session and order ID |
| One gapless sequence for traders, drop copies and feeds | stream and symbol sequences; ITCH order messages equal the independent book's |
| Price-time priority, replace, IOC, FOK, market orders, partial and mass cancels | the independent book reproduces every event |
| Every request is answered, and takes effect in the order sent | also the cause of each `DUPLICATE`, `NOT_OPEN` and `REJECTED` |
| Feeds show only books that existed, in order | levels, totals and checksum of each update |
| Feeds catch up within one second | measured when trading stops, after the nodes have recovered |
| No order is queued past 5 ms; no cancel is refused | the gateway's own `queuedUs`; no `BUSY` or `UNAVAILABLE` for a cancel |

### Method

Two partitions, two gateways, four publishers, two relays and 24 symbols ran on eight shared cores. Four traders retried 10%
of their requests, and two of them often reconnected with requests in flight. A drop copy of all sessions, three binary
subscribers (one slow) and two ITCH readers recorded too. Each run had 26 kills, pauses and wipes of all node kinds, in four
rounds with restarts between them. One round kills two replicas of one partition and both publishers of the other.

| Commit | Extra load | Traders' requests | Resent | Reports | Books | ITCH messages | Catch-up | Violations |
|---|---|---|---|---|---|---|---|---|
| 71640b6 | none | 101,222 | 6,857 | 160,185 | 53,566 | 88,787 | 333 ms | 0 |
| 71640b6 | `wex load`, 15,000/s | 307,826 | 10,816 | 1,232,620 | 173,649 | 942,480 | 504 ms | 0, but see finding 1 |
| 0b93ff8 | none | 98,540 | 7,548 | 153,147 | 47,566 | 84,827 | 414 ms | 0 |

The checker detected four of four mutations: a changed fill, a lost report, a wrong book sequence and a lost ITCH message.
A workload of 38 rows went through `wex load`, `wex check` and `wex history export` on both commits. The keys and columns of
the status JSON, `summary.json` and `reports.csv` were as specified. Not covered: WebSocket, GLIMPSE, network partitions and
sustained overload.

### Findings

1. **Open.** In the second run, `wex check` reported 41 `FEED_CATCH_UP` violations for the load's own subscribers. The five
   that it printed are of a stalled subscriber that resumed while a relay was paused. The likely cause is that 750 ms of
   silence and up to 200 ms of backoff leave too little time to reconnect. The others were not traced; the load ended while
   one partition had no quorum and the other no publisher. The run was not repeated.
2. **Fixed since.** `wex load` does not end while other clients keep filling its resting orders: a 45 s run took 178 s.
   `SenderGroup.hasFinishedReceiving` measures its timeout from the last report, not from the last answer.
3. **Fixed in a134511.** A workload's `cancel` row that repeated its order's side, quantity and price was sent as a partial
   cancel to the same total, which left the order open.
4. **Documented in a134511.** A workload quantity beyond 32 bits is an input error, not a `rejected` report.

## Second check: every protocol

The clients and the checker were extended from the documents. Only finding 5 began with a reading of the gateway's
code. The promises above are checked again, and these too:

| Promise | Check |
|---|---|
| `BUSY` and `REJECTED` are final; a cancel never precedes its order | effects per ID; no `ACCEPTED` after its cancel's `NOT_OPEN` (from run 6) |
| FIX loses, repeats and changes no report | MsgSeqNums have no gap or reuse; a final resend from 1 equals the originals; the ExecutionReports of traders and drop copies are exactly the replay's events, with CumQty, AvgPx and OrigClOrdID |
| A ClOrdID takes effect at most once | one outcome each, and a duplicate or status reply for each retry |
| Post-only and self-trade prevention | the independent book reproduces every event and reason |
| Halts, the kill switch and cancel on disconnect act when they must, and only then | report times against the commands' and disconnections' times |
| WebSocket and GLIMPSE show true books; feeds show status changes and new listings | the independent book; the book built from ITCH |
| The close expires all orders and exports each trade | every field of `trades.csv` |

Two partitions, two gateways, a FIX shard, four publishers and two relays ran on 8 to 14 cores, at load averages of 30 to 100. Three members
had two native traders, a FIX trader and both drop copies each. Three binary and two WebSocket subscribers, two ITCH readers and a GLIMPSE
reader recorded too. `wex load` added 2,000 or 3,000 messages/s, native and FIX. Nodes of every kind were killed, paused, wiped, terminated,
handed over, drained and restarted while an operator halted, blocked and listed. From run 4, all primaries are also killed during the close.
Runs 3, 8 and 10 have `sync_before_ack`.

| Run | Commit | Faults | Native, FIX requests | Reports | Books | Trades | Catch-up | Violations | `wex check` |
|---|---|---|---|---|---|---|---|---|---|
| 1 | cbdcf1b | 12 | 164,332, 73,391 | 705,976 | 235,870 | 59,131 | 445 ms | 2: finding 5 | 24: finding 7 |
| 2 | fab8bf4, before a rebase | 57 | 312,143, 148,082 | 1,184,412 | 498,131 | 98,570 | 455 ms | 0 | 9: finding 7 |
| 3 | the same | 59 | 297,553, 151,706 | 1,502,785 | 507,805 | 118,274 | 433 ms | 2: finding 6 | 4: finding 7 |
| 4 | 5cd8d20 | 79 | 283,237, 142,811 | 1,064,556 | 464,816 | 93,087 | 232 ms | 0 | clean |
| 5 | 5cd8d20 | 54 | 257,792, 128,835 | 1,029,663 | 431,452 | 87,876 | 508 ms | 0 | clean |
| 6 | 2c6d5f6 | 49 | 206,693, 107,958 | 1,009,174 | 362,125 | 81,223 | 402 ms | 0 | clean |
| 7 | 1e8d8db | 46 | 221,352, 106,384 | 868,708 | 383,049 | 76,564 | 198 ms | 0 | clean |
| 8 | 1e8d8db | 62 | 219,182, 113,312 | 865,742 | 371,413 | 75,943 | 412 ms | 1: finding 9 | clean |
| 9 | 0cd8c3b | 38 | 161,438, 72,723 | 633,040 | 276,274 | 53,561 | 440 ms | 0 | clean |
| 10 | 0cd8c3b | 37 | 154,597, 80,314 | 598,819 | 250,528 | 49,351 | 4,509 ms | 1: finding 10 | clean |

The checker detected five of five mutations: in a fill, a WebSocket book, ITCH, the export and a FIX drop copy. Not covered: network
partitions, power loss, sustained overload, TLS, collars, `next-day`, and whether a rejected post-only order would really have traded.

### Findings

5. **Fixed in fab8bf4.** A gateway that was paused during `list-symbol` rejected two retries that had taken effect. It would also have rejected
   cancels of open orders. `UNAVAILABLE` at or below the mark would fix only orders. Disconnecting members when symbol counts differ would never
   end if a journal had a symbol that the files lack. So replicas send their symbols before they confirm a login.
6. **Fixed in 2c6d5f6.** Two resent orders took effect after later cancels, and one after its own. A gateway's refusal is lost with the connection,
   while the cancel's `NOT_OPEN` is replayed. A test showed the same in the Java library. Raising the mark at such a cancel would change the replay
   of existing journals. So the library, and the Python client from run 6, omit that order. A resent order can still follow a cancel of another order.
   `docs/guarantees.md` lists the double failures that remain of findings 5 and 6.
7. **A documented limit.** Runs 1 to 3 kill both publishers of partition 1, and the load's stalling subscribers missed `FEED_CATCH_UP`. In each run,
   the first printed case stops at the second of that kill; the others were not traced. **Later runs keep one publisher**, so their clean results
   do not cover that fault.
8. **Changed in 5cd8d20.** Chaos seed 2170 failed `FEED_CATCH_UP` while two replicas restarted. The checker ended an outage at the election, but a
   recovering backup acknowledges only after its replay. Ending it at the next input would excuse any idle time, so the primary now journals
   the end of a wait above 100 ms. That run's journals were not available and it was not repeated: the cause is inferred from the code.
9. **Within the promise.** A FIX session's orders survived 7.34 s without a logon while its shard had no quorum. The checker's threshold is 6.9 s, but
   `docs/fix.md` allows 7.5 s for that case. (That bound was wrong; see fix-gateway.md.)
10. **Probably the client.** One subscriber got one symbol's last book 4.5 s late, in mid-run; another had it after 143 ms. It read nothing for 3.9 s,
    and then 119 unconflated updates from before that gap. So the relay had produced them in time, and the Python process presumably stalled.

The table omits false alarms of the checker, which were corrected: a kill switch judged after its release, cancel on disconnect in a partition
that was down, its mass cancels when repeated or after a client's exit, status events after a symbol's last report, and the ClOrdID of
a status report (now documented).

## Third check: network partitions, overload and compression

A comparison of the checker with the documented guarantees added:

| Promise or fault | Check |
|---|---|
| Feeds catch up within one second | Every 250 ms and after each stall, six subscribers must get every earlier event within 1 s. Before, only the end of trading was timed |
| A book whose path is broken is stale | A book that lags for 3 s must be marked stale after 2 s |
| A FIX grace period survives failovers | Without a fault, the cancel comes within 1 s of its end; otherwise within 8 s. The partitions' cancel comes no earlier than 5 s after it |
| Network partitions | A proxy blocks a node's links to other nodes for 1 to 4 s, in one direction or both, on up to six nodes at once |
| Overload | Traders send 15 times as much for about 2 s, while a primary, a FIX primary or a gateway runs for 3 ms in every 33. Primaries are then killed |
| `Compressed` frames | Four clients negotiate them. In *paced* runs the nodes have a host name and a slow proxy, the conditions for compressing their links too; those frames were not counted |

Catch-up is judged only if a primary, a backup, a publisher and a relay were ready for the whole second, outside overloads, and not within
1.7 s of a relay fault, because these clients have a silence timeout of 1.2 to 1.5 s. That is 76% to 83% of the deadlines in runs 23 to 28.
No publisher is spared any more: runs 20, 23, 27 and 28 reached the round that kills both. Runs 20 to 22 had 3 cores and 1,000 messages/s
of `wex load`, the others 6 cores and 3,000.

| Run and seed | Commit | Mode | Faults | Native, FIX requests | Reports | Books | Catch-up | Violations | `wex check` |
|---|---|---|---|---|---|---|---|---|---|
| 20 | 045e2e0 | | 28 | 149,609, 55,048 | 376,664 | 164,237 | 7,134 ms | findings 11, 17 | 13: finding 15 |
| 21 | 045e2e0 | paced | 25 | 220,953, 79,023 | 573,191 | 290,143 | 2,664 ms | findings 11, 12 | clean |
| 22 | ec75c9d | | 21 | 201,135, 84,551 | 521,451 | 306,038 | 1,897 ms | findings 13, 14 | clean |
| 23 | bd0ee0c | | 47 | 300,566, 139,397 | 975,695 | 315,569 | 524 ms | 0 | 9: finding 15; 1: finding 16 |
| 24 | bd0ee0c | paced, sync | 37 | 282,710, 148,137 | 965,166 | 339,588 | 531 ms | 0 | clean |
| 25 | bd0ee0c | paced | 47 | 331,000, 148,034 | 1,177,097 | 406,047 | 641 ms | 0 | clean |
| 26 | bd0ee0c | sync | 54 | 309,535, 156,093 | 1,132,323 | 409,935 | 605 ms | finding 18 | clean |
| 27 | bd0ee0c | | 68 | 241,439, 123,077 | 1,148,273 | 434,781 | 670 ms | 0 | 9: finding 15 |
| 28 | bd0ee0c | paced | 64 | 341,165, 175,180 | 1,234,096 | 440,445 | 556 ms | 0 | 5: finding 15 |

The checker detected six of six mutations of run 26: the earlier five, and books delayed by 2 s. Not covered: power loss, overload for more
than a few seconds, the FIX gateway's own 5 ms, TLS, collars and `next-day`.

`wex chaos` was clean in every run. On bd0ee0c, seeds 31001 to 31008 had 471 random faults, and 31021 to 31024 ran `fix-failover`, `retry-storm`,
`hot-symbol-failover` and `replica-set-kill`. On ec75c9d, `--seed 2170 --rate 150000 --fix-shards 0`, the run of finding 8, had 34 faults.

### Findings

11. **The client.** The subscribers now record their own stalls. In run 20, Python's garbage collector stopped them for up to 4.4 s, and they had
    late books just as in finding 10. It is now off. In run 21, a subscriber had no CPU for about 70% of its delay, because all clients shared one
    scheduler group; each now has its own. One delay of 1.06 s of run 20's slow reader, at a load average of 44, was not traced.
12. **Fixed in ec75c9d.** A FIX session's orders were canceled 53 ms before its grace period ended. A close without input did not refresh the event
    loop's time, so the timer started before the loop's wait. The simulator cannot show this. The first two tests passed without the fix;
    `FixTransportTest` fails without it.
13. **Fixed in bd0ee0c.** A WebSocket subscriber kept stale books for 2.8 s on a relay that was cut off, while the other relay was current. Only binary
    subscribers were told to move. A disconnection would break released clients that do not reconnect, so there is a new `move` message.
14. **Reduced in bd0ee0c.** Binary subscribers got nothing for 1.7 s while the relays served their first WebSocket logins, which loaded the JSON and
    upgrade classes on the event loop. On an idle cluster, the first login and book took 151 to 166 ms, and now 28 to 35 ms (three relays each). Later
    ones take 6 to 10 ms. There is no regression test, because it would be a timing assertion.
15. **A documented limit, as finding 7.** This time all 36 violations were traced: each is of a stall that ended while both publishers of its partition
    were down. Any design needs one running publisher, so this is time that a double failure costs. The books were marked stale. In runs 23, 27 and 28 a
    publisher was current 0.7 to 1.3 s after its first log line; the rest of the 7 to 11 s was the test script and the JVM's start.
16. **Open: a false alarm of `wex check`.** A backup was killed and the primary paused for 1.7 s, with one entry unsaved. When it resumed, it wrote
    entries in its old epoch before it stepped down. So the gap did not end with a new epoch, and was no outage. That was documented, and
    the check was not loosened.
17. **The checker.** Nine orders were accepted after their cancel's `NOT_OPEN`. The client had resent both before the replay arrived, and each
    cancel was answered again after its order, as the protocol says. The rule now requires that second answer.
18. **The checker.** It tested the stale mark at 3 s, which for 16 books fell between a paused primary's return and the saving of its last entries.
    Those books had every saved event. It now tests at 2 s, and the same record has no violation.

## Fourth check

This check had new clients for all six protocols, and a new checker, which detected ten of ten
mutations. Each run took 60 s on 12 cores, beside 4,000 messages/s of `wex load`, with kills, pauses and disk wipes of every kind of node.
Seeds 5 to 7 ran after the fixes, with unchanged scripts. `wex check` was clean in all.

| Seed | Commit | Faults | Native, FIX requests | Books | Catch-up | Violations |
|---|---|---|---|---|---|---|
| 1 | 25c2a03 | 50 | 75,778, 22,809 | 123,050 | 510 ms | 7: finding 19 |
| 2 | 25c2a03 | 54 | 72,816, 22,733 | 124,733 | 329 ms | 0 |
| 3 | 25c2a03 | 50 | 72,346, 20,422 | 120,300 | 333 ms | 1: finding 19 |
| 4 | 25c2a03 | 52 | 75,039, 22,573 | 121,758 | 470 ms | 3: finding 19 |
| 5 | fe09b6e | 45 | 75,232, 22,193 | 123,325 | 547 ms | 0 |
| 6 | fe09b6e | 55 | 75,680, 22,439 | 129,747 | 432 ms | 0 |
| 7 | fe09b6e | 55 | 75,234, 22,806 | 127,478 | 286 ms | 0 |

Not covered: network partitions, packet loss, power loss, double faults in a replica set, overload, TLS, GLIMPSE, FIX drop copy, halts and
protections. After a first run without faults, the checker was corrected to expect one `MASS_CANCELED` per partition.

19. **Fixed.** 43 reports arrived up to 1.3 ms before their own timestamp, so successful cancels seemed to leave orders open. A preemption
    between reading the monotonic and the wall clock went into their cached offset.
20. **Fixed.** After four short pauses of one relay, each later failover of a subscriber took 2.9 s, because its doubled wait carried over
    to other relays. docs/performance.md has the congestion runs after this fix, three of which shared the machine at a time.
21. **Documented.** `summary.json` gave catch-up times of 2.2 and 1.7 s where the histories show 0.5 and 0.6 s. It counts from
    `changedSinceNs`, which is only a lower bound.

## Fifth check

New clients spoke native versions 1 and 2, drop copy, FIX and three feeds. Their checker detected 20 of 20 doctored records.
Each run covered two trading days on 8 shared cores, at load averages near 60. Faults were pauses, kills, wiped and foreign directories,
`next-day` with a replica down, link cuts by routing rules, floods and lost answers. Order age is the sequencing timestamp minus the send time;
the limits, path delay included, were 7 ms native and 13 ms for FIX.

| Seed | Commit | Native, FIX requests | Oldest live order: native, FIX | Findings |
|---|---|---|---|---|
| 10632 | f6e0c68d | 416,022, 36,430 | 6.2, 90 ms | 24, 25, 26 |
| 1166 | f6e0c68d | 411,874, 35,750 | 5.6, 688 ms | 24, 25 |
| 25492 | 13332d64 | 417,655, 36,907 | 6.0, 10.4 ms | 25 |
| 7214 | dfebec44 | 452,389, 42,915 | 111, 18.9 ms | 25, 26 |

Nothing was lost or doubled, every cancel was final, and every book was true. Through cuts, cancels took at most 134 ms, or 1.1 s if the
member had to change gateways. Not covered: power loss, TLS, GLIMPSE, FIX drop copy and halts.

22. **Fixed in 0c68e23b.** Orders in a paused FIX backup's proxy went live 290 ms late.
23. **Fixed in 0c68e23b.** FIX orders resent after a failover went live 650 ms after their first copy.
24. **Fixed in 9506aff7.** Delays between FIX gateways, and from them to order gateways, were not counted.
25. **Open.** One flooding session gives light members `BUSY`: 17-63% of their orders in a cancel flood, 25-45% in an order flood, 9-25% in a
    mass cancel flood, and 55-82% of FIX orders in a FIX flood. Without one, 0-12% of native orders got it. CPU contention contributes, but in seed 10632's
    cancel flood the flooder's gateway had 68% and the other 13%.
26. **Open.** When CPUs were starved, `queuedUs` understated waits. In seed 7214, 24 native orders exceeded the limit. Some, sent over 100 ms, share one timestamp
    and have `queuedUs` below 3,500, while their gateway alternated between direct and forwarded links. Either the timestamp or the link's
    estimate is wrong. Repeated pauses of a primary did not reproduce it.

## Inquiries, promotions and the market's rules

Python clients written from the docs ran against real processes on a crowded host, at a few hundred to 40,000 messages/s. Each compared an answer with what the members had received.

| Subject | Conditions | Result |
|---|---|---|
| `orders`, `find-order`, `export-trades`, native and FIX lists, the trades session | Concurrent replaces, killed primaries and publishers, breaks, promotions with the FIX shard ahead and behind, `next-day --pin`, a session of 820,000 reports | Bugs [525](bugs/525-fix-orders-kept-behind-void-reports.md) and [526](bugs/526-find-order-shows-a-void-fill.md) |
| Packed books and the directory | Prices from $0.0001 to $190,000, auctions, a failover, a switch and back | 7,408 books equaled those of format 3, and the final ones the members' orders |
| Resends, refusals, both order limits, confirmations of freshness | 63 pauses, slowdowns, kills and restarts; 46,000 accepted orders and replaces; 260 resent requests | No resend traded, and no refused ID took effect. At most 29.2 ms from the write to the entry, and 4,997 µs queued. None of 41,000 confirmed books lacked an event that a member had received before the confirmed time |
| Histories and logins | Two restores of one `tar`; logins during an outage; the successor's token at a replaced site | Each void fill was named, and no match ID repeated. A grace period applied from its confirmation. The token fenced the site, also after its restart |
| Auctions, bands, breaks, hidden shares, Rule 201 | About 45 cases with expected results that a model computed | One share could start a limit state, which is fixed. Two [differences from the plan](price-bands.md) remain |

Smaller finds that remain:

- A break that a recovery voids was announced to FIX only by the News, until [bug 1064](bugs/1064-void-break-only-in-news.md).
- After a break, an open FIX order's OrderQty exceeds CumQty plus LeavesQty, as [decided](trade-breaks.md).
- The count in the answer to a member-wide cancel has only the sender's own orders.

## The original scripts after the changes of contract

The testers' scripts for the losses and wrong answers ran again on real processes. Those for bugs 8, 13, 394, 397, 401 and 403 give the right result unchanged. These expect what the contract no longer says:

| Bug | The script, unchanged | With the new contract | The test that replaces it |
|---|---|---|---|
| 14, 62, 398 | Its login has no `highestSentOrderId`, so the copy trades | With the field, none of 23 copies traded | `GatewayRefusalTest` |
| 122, 399, 400 | The earlier login's setting applies | `LoginAccepted` lists the partition as unconfirmed (run for 399 and 400) | `LoginConfirmationTest` |
| 9 | Orders are sequenced up to 29.9 ms late, within the deadline | With an allowance of 0, at most 5.4 ms | `OrderAgeTest` |
| 393 | No ID repeats, but a reader without a position gets no notice | | `ResumeAfterRestoreTest` |
| 395 | `replace` refuses, because it edits files instead of running `recover-fix-shard` | | `RepeatedRecoveryIT` |
| 408 | It names the version 0.1.0, which the archive no longer has | | `ReleaseVersionIT` |

Ten fixes had a test but no planted bug. Planting them showed that `StaleMarkTest.shouldNotReturnToALaggingParent` passed without its fix: the child had returned and left again before the one sample. It now samples for 4 s.
The other test of [bug 377](bugs/377-return-to-a-lagging-parent.md) also passes if confirmations count for withheld books, since its parent's crash has marked them already.

A run of all 232 planted bugs caught all but `vote-twice-in-an-epoch`, which no seed had reached after 15 minutes of CPU time. It needs two candidates that cannot hear each other to pass their pre-votes at one voter, so `SplitVoteTest` now scripts that.
Seed 222,855 failed because `RestoreScenario` cloned a primary before its own disk had the copy's first entry. That clone had the original's journal, and was rightly elected.

## The check of release 0.4.0

Python clients written from the docs recorded five runs of two trading days at 10ca66880, 1dd056f98 and d72a8ae27, on 16 CPUs with load averages of 60 to 120. `wex load` added 2,000 to 40,000 native and FIX messages/s in other symbols.
The 70 faults, most on several nodes at once, were kills, pauses, slow nodes, drains, floods, delayed syncs, empty and old disks, and the loss of all replicas' or publishers' processes. Each day also had an opening auction with a killed primary, and three runs a planned promotion.
Three runs used a build with smaller logs, index ranges and surge threshold, so that low rates deferred the output log.

| Promise | Check | Cases | Violations |
|---|---|---|---|
| 1. Nothing acknowledged is lost | Each report equals a replay after both primaries have lost their disks | 665,616 | 0 |
| 2. One effect, and final refusals | Native orders; refusals; accepted orders that were resent; FIX requests | 309,215; 21,747; 817; 179,783 | 0 |
| 3. One sequence | An independent book's trades; FIX and drop copy reports; ITCH executions; MoldUDP64 against SoupBinTCP | 68,947; 206,412; 69,799; 2,058,094 | 0 |
| 4. True books | Formats 3 and 4 over TCP, datagrams with and without loss, and WebSocket, against that book | 830,297 | 0 |
| 5. Catch-up | After trading stops with all nodes up: at most 323 ms | 768 | 0 |
| 6. Both limits, and no refused cancel | `queuedUs`; at most 29 ms from a native write to its entry; cancels | 361,280; 258,251; 192,728 | 0 |
| 7. Final cancels | Native orders; FIX cancels that found no open order | 258,251; 20,686 | 0 |
| Inquiries | `find-order`; lists of open orders; `trades.csv` | 50; 40; 10 | 0 |

The checker detected six of six planted discrepancies. `wex check` of the added load failed once, with five `FEED_CATCH_UP` cases in a partition whose publishers had both been killed: [bug 19](bugs/019-all-publishers-restart.md).

| Further run | Result |
|---|---|
| Twice 20 million messages at 400,000/s on an unmodified build, with writes delayed by 3 ms. The primary was killed during the deferral, and then all replicas | Up to 413 MiB of output were only in memory. A member's replay meanwhile, eight searches, `wex check` and the logs were correct |
| The loss of a site with a lagging standby, three times | Void reports were named, and lists and exports were correct. The old site's gateway refusals are gone from `find-order`, which warns of it. One FIX export differed by a row. A forced void break showed that only the News announces it, which the comparison had ignored |
| An earlier campaign with link cuts, 11 scenarios at 10ca66880 | No loss or wrong answer. After one kill, 47 cancels took up to 1.9 s, while the healthy partition took up to 400 ms on the starved host |
| `wex check` on edited histories: a lost, doubled or changed native or FIX fill, a false or future book, and a catch-up after 1,150 ms | All nine failed, with journals and through digests. One after 850 ms passed. Without journals, the lost FIX fill passed, as documented |

Smaller finds: a standby lacks the MoldUDP64 tables of the active site, and ITCH readers had to start again after each planned promotion and each kill of all replicas, although nothing was lost.
The bytes of a ClOrdID are read as ISO 8859-1, so exports garble a UTF-8 one.

Not covered: power loss, TLS, GLIMPSE, packet loss over TCP, hidden and on-close orders, price bands, cancel on disconnect with the new clients, and timing on a quiet host.

## Simulator seeds on the release

Of the first 26,559 seeds on 1dd056f98, five failed; the rest of the 100,000 were not run. Four were wrong answers around restores, [bug 616](bugs/616-position-moves-back-before-notice.md) and [bug 618](bugs/618-gateway-forgets-a-lost-entry.md), and pass with their fixes. The fifth is open [bug 617](bugs/617-cold-election-forgets-a-history.md).
Those two fixes are later than the check on real processes above, and have had about 1,300 seeds. One wrong answer in 6,600 seeds suggests that the remaining seeds hold more.
