# Bug 326: `wex order reports` prints a drop copy's events out of order

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** For two sessions of one member, a symbol's sequences were 2, 4, 8, 10, 1, 5, 7, 11, 13.

**Cause.** The command reads from the replicas and printed each session's replay at once, without the merge of [bug 79](079-drop-copy-symbol-order.md).

**Fix.** It uses the gateway's `ReportMerger`.

**Test.** `OrderIT.shouldPrintTheEventsOfAllSessionsOfADropCopyInOrder`.

**Cost.** A long replay needs more requests.
