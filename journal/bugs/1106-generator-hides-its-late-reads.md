# Bug 1106: the load generator blames the feed for its own late reads

Status: fixed.

**Found by.** A benchmark with [250,000 subscribers](../full-scale.md#catch-up-after-the-fixes).

**Symptom.** On a starved host, slow readers had books that were 12 s old, with a third of their catch-up recorded as unread time.

**Cause.** Timers read their sockets, but only a late poll counted. Also, one thread had 2,800 subscribers, and needed over 2 s for 700 failovers while two cores idled.

**Fix.** In threads of rate-limited subscribers, late timers count as unread time. Over a second of it still fails the check. A thread has 8,000 subscriptions instead of 30,000, as far as there are CPUs.

**Test.** `ThrottledPlatformTest`.

**Cost.** Catch-ups on such hosts are not comparable with those of earlier runs.
