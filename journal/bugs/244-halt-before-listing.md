# Bug 244: `halt` succeeds for a symbol that no journal lists

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** The next `publish-config` listed the symbol, and it traded.

**Cause.** The command checked the files, and a matcher ignores the halt of an unknown symbol.

**Fix.** The command confirms in the matchers that each symbol is halted, and otherwise fails with the remedy.

**Test.** `InterruptedCommandsIT.shouldNotConfirmTheHaltOfASymbolThatNoJournalLists`.

**Cost.** One more round trip, after the halt.
