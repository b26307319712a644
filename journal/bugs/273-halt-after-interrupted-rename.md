# Bug 273: a halt after an interrupted rename is lost

Status: fixed.

**Found by.** A review of the code.

**Symptom.** `halt OLD` exited with 0, the repeated rename listed the new symbol without the halt, and it traded.

**Cause.** The new symbol took the state that the old one had when the rename was published.

**Fix.** It takes the state that the old symbol's book has when the listing is journaled, or when the day ends. If the two books are in
different partitions, the command passes the halt or its end on.

**Test.** `InterruptedCommandsIT.shouldPassAHaltThatFollowsAnInterruptedRenameToTheNewSymbol`.
`InterruptedCommandsIT.shouldPassAResumptionThatFollowsAnInterruptedRenameToAnotherPartition` covers a `resume OLD`.

**Cost.** None.
