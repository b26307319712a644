# Bug 351: a reference price that `next-day` overtakes is confirmed, and then reverted

Status: fixed.

**Found by.** An independent tester of the fix of [bug 315](315-refused-command-takes-effect.md).

**Symptom.** `set-reference-price` restored the price of `symbols.csv` after a trade, and was suspended while `next-day` ran. It exited with 0.
`open` then reported a difference, which `publish-config` resolved to the trade's price.

**Cause.** The file had not changed, so `next-day` wrote the closing price. The command then set its price only in the new day's journal.

**Fix.** An overtaken command that sets a price fails as incomplete. Its repeat corrects the file; until then `open` reports the difference.

**Test.** `InterruptedCommandsIT.shouldFailAnOvertakenReferencePriceThatTheNewDayLacks`.

**Cost.** It also fails if the new file has its price.
