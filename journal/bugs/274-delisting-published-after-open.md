# Bug 274: an interrupted delisting is published after the open

Status: fixed.

**Found by.** A review of the code.

**Symptom.** A `rotate-credential` removed a trading symbol from the published files, and failed because the matchers differed from them.

**Cause.** `open` finishes the changes that two replicas of a partition know. One that only a third had accepted was finished by the next
change.

**Fix.** A command that finds an interrupted change discards it if the matchers can keep the stored files but not adopt it, or if it removes
an account while the market is open. A new revision at every `open` was rejected: that waits for each unresponsive node, and replaces
unpublished edits.

**Test.** `InterruptedCommandsIT.shouldDiscardADelistingThatOneReplicaAcceptedBeforeTheOpen`.

**Cost.** Two more round trips after an interrupted change.
