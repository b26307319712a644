# Bug 1220: `wex check` cannot tell a promotion's loss from a wrong report or book

Status: fixed.

**Found by.** A benchmark, whose [promotion at the full rate](../backup-and-standby.md#a-kill-at-the-full-rate) could be checked only with a temporary patch.

**Symptom.** Void reports failed `DURABILITY` and void books `FEED_BOOKS`. Each promise prints five cases, so they hid any real violation. Some void books were said to differ from the true book.

**Cause.** A promotion's entry halts the market before it moves the sequences. So the halt has the sequence of a void book, although no feed publishes it.

**Fix.** Void reports and books violate a promise of their own, `RECOVERY_LOSS`, and still fail the check. Books are compared only at the end of a recovery's entry.

**Test.** `RecoveryLossTest`, and the planted bug `compare-a-void-book-with-the-halts`.

**Cost.** Up to 4,095 kept reports before a void one are not compared, and `Not checked:` counts them. Kept books in one digest group with a void one are not compared either.
