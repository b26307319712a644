# Bug 721: `next-day` discards the reports of a member that reads through a backup

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** 30,000 orders expired at the close, and their member read 50 KB/s at a backup's endpoint. `next-day` called it "not reading" after 9 s, and the member got 2,847 to 14,653 of the reports.

**Cause.** The primary stated the acknowledged offset of its socket to the proxy. The buffers of the proxy's two sockets hold megabytes, and open their windows in large steps. That offset also counted probe replies, so it grew for a member that read nothing.

**Fix.** At first, a proxy reported the offset of the member's own socket. That too advances in large steps, so [bug 1200](1200-next-day-abandons-slow-reader.md) deleted the rule.

**Test.** `NextDayDeliveryIT.shouldAwaitConnectedMembersThatShowNoProgress`.
