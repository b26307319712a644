# Bug 124: three books were late in a surge without faults

Status: open.

**Found by.** A regression check with `wex load --profile surge --rate 1500000 --seconds 20 --subscribers 2500`.

**Symptom.** One of three runs violated `FEED_CATCH_UP` for three books. In those runs, 7 to 45% of the requests got `BUSY`.

**Cause.** Unknown. The share of `BUSY` suggests that the machine lacked free cores, and slow readers need up to 700 ms of the second
anyway.

**Attempts.** It was not reproduced. Three surges of 50,000 messages/s with 1,000 subscribers on three cores had 6 to 11% `BUSY` and checked
clean, with catch-up times up to 480 ms. In 300 simulated peaks of uneven load, a reader of ten deep books at 4.6 kB/s took at most 692 ms,
so the credit window alone does not explain it. Six [runs at the full rate](../cost-of-the-fixes.md) on 32 cores, three of them of the second release,
checked clean, with at most 2% `BUSY` and catch-up times of 571 to 773 ms.

**Test.** None: no deterministic case is known.

**Cost.** None.
