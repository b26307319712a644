# Bug 124: three books were late in a surge without faults

Status: fixed by [confirmations on the reader's clock](../feed-freshness.md), and by a record of the generator's unread time. The tests are `SlowPathTest`, `FreshnessTest` and `FeedPromisesTest`.
A pause of all relays was fixed later, as [bug 416](416-catch-up-after-paused-relays.md). The rest of this file is the investigation before those fixes; the tests that it calls expected failures now pass.

**Found by.** A regression check with `wex load --profile surge --rate 1500000 --seconds 20 --subscribers 2500`.

**Symptom.** One of three runs violated `FEED_CATCH_UP` for three books. In those runs, 7 to 45% of the requests got `BUSY`, so the machine lacked
free cores. Six [runs on free cores](../cost-of-the-fixes.md) checked clean, with catch-up times of 571 to 773 ms.

**Cause.** A slow reader needs over half of the second for its unread updates and one image of its books. The check also counted the time in
which the load generator did not run, and so did not read. These are single surges of 60,000 messages/s in 40 symbols, with 1,000 subscribers on
four CPUs and one kind of process paused once a second:

| Paused | Slow readers' catch-up at fbfc45e, ms | Late books | Catch-up now, ms | Late books |
|---|---|---|---|---|
| None | 558 | 0 | 645 | 0 |
| The generator, 350 ms | 941 | 0 | 505 | 0 |
| The generator, 500 ms | 1,008 | 6 | 1,117 | 0 |
| All relays, 350 ms | 850 | 0 | 831 | 0 |
| All relays, 500 ms | 1,095 | 3 | 937 | 0 |
| The publisher, 350 ms | 562 | 0 | 552 | 0 |
| The publisher, 600 ms | 735 | 0 | 717 | 0 |

The two columns of times differ by where the pause fell. So two causes give this symptom, and the original run's records cannot tell which it
had. A paused generator is the checker's fault. Relays that all get no CPU for half of the second leave a reader at 5 kB/s about 2.5 kB, for 1 kB
of unread updates and ten deep books of about 150 bytes or more. That is the documented need for free cores, and is unchanged.

**Attempts.** Only the first cause is fixed. Each subscriber thread records its own pauses, and a book that is late by no more than those
makes the check [inconclusive](022-lenient-checks.md). For the relays, smaller credit windows were tried in the simulated test below. These are its longest catch-ups in ms:

| Minimum window; decay time | No pause | 250 ms | 400 ms | 500 ms | 550 ms | 600 ms | 700 ms |
|---|---|---|---|---|---|---|---|
| 1,024 bytes; 200 ms (kept) | 536 | 684 | 880 | 980 | 1,366 | 1,264 | 1,354 |
| 512 bytes; 200 ms | 467 | 659 | 790 | 891 | 959 | 1,111 | 1,274 |
| 256 bytes; 100 ms | 359 | 589 | 719 | 1,040 | 1,273 | 1,278 | 1,213 |

The best variant tolerates 50 ms more, for up to twice the pings of the slowest readers, and none holds at 600 ms. No window can hold for every pause: a
relay that does not run sends nothing, and the reader then still needs the time to read its books.

**Test.** `FeedPromisesTest.shouldPostponeADeadlineByExactlyTheUnreadTime`. For the relays,
`SlowReaderCatchUpTest.shouldCatchUpWithinTheLimitIfAllRelaysPauseFor600Ms` is an expected failure. Over 64 timings of one simulated pause, the longest
catch-up was 536 ms without it, and 684, 980 and 1,264 ms with one of 250, 500 and 600 ms. So the test pauses for 600 ms.

**Cost.** History format 4.

## A second occurrence

`benchmarks/surge 1500000 20` on a contended 32-core virtual machine; two quieter pairs of runs were clean:

| Commit | `BUSY` | Staleness p99 | Catch-up, ms | `FEED_CATCH_UP` violations |
|---|---|---|---|---|
| fbfc45e | 57% | 0.7 s | 655 | 0 |
| 1d0b409f | 33% | 5.9 s (p50: 126 ms) | 1,110 | 25 |

The printed violations were of subscribers 2250 to 2252, the first of the **stalling** group (0 to 1499 are healthy, 1500 to 2249 slow). Staleness
covers only the healthy group, and each group has its own thread. So the two figures come from different subscribers and threads.

These are single 20-second surges of 20,000 messages/s with 500 subscribers, one partition, two publishers and two relays. Both versions ran at once on four CPUs.
Each cell has fbfc45e first, then c91eaeda:

| Paused | Staleness p99, ms | Staleness p99.9, ms | Stalling group's catch-up, ms | Late books |
|---|---|---|---|---|
| Two random replicas, publishers or relays at a time, up to 900 ms | 920, 1,250 | 1,282, 1,481 | 869, 996 | 2, 2 (slow readers) |
| Two replicas, 600 ms of each second | 718, 719 | 737, 739 | 663, 650 | 0, 0 |
| The generator, once for 5.9 s | 5,935, 5,951 | 6,021, 6,001 | 5,956, 5,979 | 6, 0 |
| Both publishers, once for 5.9 s | 1,533, 5,427 | 5,829, 5,497 | 4,723, 4,793 | 260, 260 |
| Both relays, once for 5.9 s | 5,976, 6,005 | 6,025, 6,103 | 4,981, 5,010 | 240, 250 |

- **No regression was found**, in these runs or in a review of the changes to the journal follower, the relay links, the round scheduler and the client's failover.
  The publishers' row differs at p99 but not at p99.9. One gap gives about one sample per subscription, which is close to 1% of the samples.
- **5e8624c7 does not explain it.** It withholds confirmations, not entries, and stale books are not sampled. The second row triggers it: stale notices
  rise from 0 to 29,240, at the same staleness.
- **The likeliest cause of the 5.9 s is a pause or backlog of the healthy group's thread in the generator.** This is an inference, and was not reproduced.
  Staleness includes such pauses, and a delay that long in the cluster also raised the stalling group's catch-up far above 1,110 ms. That thread has the
  most subscribers, and blocks when its history is 16 MiB ahead of the disk. A run's total of pauses under `Not checked:` would show a pause.
- **The 25 late books are not diagnosed.** They fit a delay of about a second in a relay or publisher while those subscribers resumed.

## Late books of healthy subscribers at the start of a surge

`benchmarks/surge` at 1.5 million messages/s, without faults, on a dedicated 32-core virtual machine:

| Commit | Runs | `FEED_STALE_MARK` | Other figures |
|---|---|---|---|
| b2cd0c48 | Three of 20 s | One clean; one with 8 violations and 33 s of steal time; one with 53 undecided cases | Staleness p99 172 and 139 ms, and catch-up 750 and 683 ms, in the last two. The subscribers' threads paused for 2.0 to 2.7 s per run in total |
| 69151045 | Three of 12 s | Two inconclusive | Staleness p99 1,031, 201 and 413 ms, against 191, 122 and 155 ms for fbfc45e |

The printed cases were of healthy subscribers early in the ramp, 201 and 335 ms past the limit of two seconds. So those books were read over 2.2 s after their
event, without a stale mark. In an undecided case, pauses of the reading thread cover the excess, but need not cover the first two seconds.
**This is not diagnosed.** A backlog of that thread in the generator and a delay in the relays both fit. Release fbfc45e has no such check, so it is also not known
whether its lower staleness means a regression. No test reproduces it.

Two 12-second surges with 2,500 subscribers on four CPUs, without pinning, at 60,000 and 30,000 messages/s, did not reproduce it. Both checked clean, and the
longest staleness was 643 and 352 ms. They show two things:

- **The total of pauses is no evidence of a late reader.** It was 614 and 1,000 ms over three threads, and every pause ended before the first order, while the subscribers
  connected and the generator ran its full collection. Such a pause still counts for each book's first update, so it can make a violation undecided.
- **Cold subscriber code is an unlikely cause.** The healthy group's thread read up to 88,000 books/s without a pause or warm-up. Its subscriptions allow 150,000/s at any order rate.

The generator's pinning and warm-up are as in fbfc45e. Contention on the shared CPUs of a pinned cluster, and a delay in the publishers or relays at the full rate, remain untested.

### A slow path was never marked

Slow relays and links in simulation gave the same symptom every time. That was [bug 372](372-old-books-behind-a-slow-path.md), which is fixed. It was not the cause of the surge's cases:
with that fix, three runs of 20 s on the dedicated machine had 152, 10 and 651 undecided ones, at a staleness p99 of 197 to 234 ms.

What remains is the last hop. If the subscriber's own connection carries less than one image of its books in two seconds, or delays them that long without a silence, they are old and unmarked.
With 1,000 deep books, a latency of 300 ms gave 5 to 7 s, and a last relay that ran for 0.1 ms in every 180 ms gave 3.9 s. Ten books stayed under 0.7 s in both.
The relay gets the same pongs at the same times as from a slow reader, which is promised fewer books and for which `wex check` allows the time of an image. Marks would also use the
credit that the books lack. Only the client could set them, from probes of its own, which would mark most books of every slow reader. That was not built.
`SlowPathTest.shouldMarkBooksWhileTheSubscribersOwnLinkIsSlow` is an expected failure.

### The generator's thread is the bottleneck

A pinned, polling cluster on eight CPUs, with one publisher and two relays, reproduced the symptom in a surge of 2,500 subscribers: three undecided cases, each a healthy subscriber's first update of a book.
The generator had three shared CPUs with the feed nodes, and sent about 110,000 of the requested 400,000 messages/s. No relay or publisher logged a lag. The healthy group's thread read 25,000 to 55,000 books/s in the
first seconds, and 120,000 later. A second run added 20 equal subscribers on a thread of their own, at the same relays:

| Subscribers on the thread | Staleness p50, ms | Maximum, ms | Catch-up, ms |
|---|---|---|---|
| 1,500 healthy | 866 | 3,189 | 1,927 |
| 20 healthy | 148 | 531 | 284 |

So there the books were late because the generator did not read them. A history records only gaps of over 50 ms between callbacks, not a backlog, so `wex check` blamed the feed: both runs violated `FEED_CATCH_UP`, and the second `FEED_STALE_MARK` too.
First updates show it most, because `FEED_STALE_MARK` needs two seconds without any update of the book. That the dedicated machine had the same cause is an inference; its histories are gone.
It is not fixed. More threads for a group, or a record of how long each socket was unread, are left to try. `SlowPathTest.shouldMarkBooksWhileTheSubscribersThreadIsSaturated` is an expected failure for the unmarked books;
no test covers the check's wrong verdict.
