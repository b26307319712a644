# Bug 124: three books were late in a surge without faults

Status: open.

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

**Attempts.** Only the first cause is fixed. Each subscriber thread records its own pauses, and the check postpones a deadline by exactly their length.
It prints their total under `Not checked:`.

**Test.** `FeedPromisesTest.shouldPostponeADeadlineByExactlyThePauseOfTheRecorder`. None for the relays.

**Cost.** History format 4.
