# Bug 1202: a recovered FIX shard repeats a News that voids later fills too

Status: fixed.

**Found by.** Independent model-run testing, by reading the code.

**Symptom.** After `recover-fix-shard`, a session gets the whole day again, with the News of an earlier recovery: "its reports after ExecID X are void". A member that applied it, and ignored the repeated ExecIDs as the manual says, would drop every valid fill since.

**Cause.** The text named only the start of the void range, which suffices only when it arrives in order.

**Fix.** From FIX format 6, it ends with "valid reports resume at ExecID Y". The earlier words are unchanged for programs that parse them.

**Test.** `RecoveryNoticeTest.shouldNameTheEndOfTheVoidReportsBecauseARecoveredShardRepeatsTheNews`.
