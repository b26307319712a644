# Bug 964: formats changed under the numbers of 0.4.0

Status: fixed. It was never released.

**Found by.** A review, and independent model-run testing.

**Symptom.** With commit d22df17e, a FIX snapshot of 0.4.0 crashed the FIX gateways, its feed library got no books, and its histories and digests were unreadable. Nodes of both accepted each other, and then could not talk.

**Cause.** That commit was written while 0.4.0's formats could still change, and landed after their release.

**Fix.** Messages and matching rules have version 5, the FIX journal and histories 6, and digests 5. Book format 4 has its [released layout](../feed-margin.md#shorter-books) again.

**Test.** `ReleasedClientIT` runs the library of 0.4.0, and `ReleasedFormatTest` has its FIX journal and snapshot. No test reads a history of 0.4.0.

**Cost.** A slow reader's catch-up is 8% longer than with the withdrawn book layout.
