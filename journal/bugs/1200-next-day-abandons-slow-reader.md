# Bug 1200: `next-day` discards the reports of a reader whose window opens rarely

Status: fixed.

**Found by.** A review of a failure of `NextDayDeliveryIT.shouldDeliverAllFillsIfTheGatewayExitsAfterNextDay`.

**Symptom.** A drop copy read one report every 1.5 ms, without a fault. `next-day` called it "connected but not reading", and began the day with 5,204 of its reports unsent.

**Cause.** The fix of [bug 411](411-idle-reader-delays-next-day.md) gave up on a reader whose host had acknowledged nothing for 9 s. A full receive buffer reopens its window only after a large part of it has been read: here in a step of 4,067 reports,
and Linux grows that buffer to megabytes. Until then, a sender sees the same packets from a slow reader as from one that reads nothing. [Bug 721](721-next-day-misjudges-proxied-reader.md) was the same mistake behind a proxy.

**Fix.** The rule is deleted, with the offsets that gateways and proxies reported for it. Every connected reader gets `--delivery-timeout`. Two narrower rules were rejected:

- Awaiting a reader once it has shown any progress. Its first step can take as long as any other.
- A timeout in proportion to the bytes that its host can hold. At the old rule's rate of 4 KiB in 9 s, the smallest default buffer of 128 KiB already needs 288 s.

**Test.** `NextDayDeliveryIT.shouldAwaitConnectedMembersThatShowNoProgress`.

**Cost.** Bug 411 returns: a delay and no loss.
