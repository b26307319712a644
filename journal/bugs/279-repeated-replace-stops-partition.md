# Bug 279: a repeated `replace` stops the partition at a later restart

Status: fixed.

**Found by.** `OverlappingCommandsIT`, once it included `replace`.

**Symptom.** The replacement ran normally until a peer was restarted. It then exited as replaced, and the partition had one recovered
replica.

**Cause.** A second `replace` took the starting replacement for down, and raised its generation again. The replacement kept the one that it
had started with, and the restarted peer read the new one.

**Fix.** A running node whose generation rises on the same host starts again within its process, as it would after an exit.

**Test.** `InterruptedCommandsIT.shouldGiveAReplacementTheGenerationOfARepeatThatOverlappedItsStart`.

**Cost.** None.
