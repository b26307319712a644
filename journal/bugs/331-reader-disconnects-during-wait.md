# Bug 331: a lagging native reader counts as complete once it disconnects

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** `next-day` was waiting for a drop copy whose connection was then reset. It began the day at once, without a warning. The reader
returned 3 s later, and had 2,094 of 10,799 fills.

**Cause.** The fix of [bug 313](313-gateway-exit-after-next-day.md) counts a socket's send queue only while the login is open. An older closed login at
another gateway could also be taken for the reader's state.

**Fix.** A closed native login no longer proves that its reader is complete. One that was lagging has `--timeout` seconds to return, and is then
named in the warning. Any other is named as [unconfirmed](324-reports-of-an-earlier-day.md).

**Test.** `NextDayDeliveryIT.shouldNameAReaderThatDisconnectsWithItsLastReportsInTheSendQueue`.

**Cost.** A lagging reader that finishes and disconnects between two polls, which are 200 ms apart, causes that wait and a needless warning.
