# Bug 36: the halt of a renamed symbol reaches other symbols

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** A repeated rename halted the new symbol again or an unrelated one, and a reused symbol started halted.

**Cause.** The command guessed a repeat from the listings, and a delisted book kept its halt.

**Fix.** `renamed-symbols.csv` is published with the rename. It identifies a repeat, and gives the halt that is journaled with the listing,
by whichever command does that. Any other listing clears the halt.

**Test.** `InterruptedCommandsIT.shouldApplyTheHaltOfARenamedSymbolOnceAndToNoOtherSymbol`.

**Cost.** Undoing the delisting of a halted symbol needs a `halt` too, which `delist-symbol` prints.
