# Bug 362: a recovery misses a loss whose epoch numbers were used again

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** The lost history had a handover. `recover-partition` listed no missing position and proposed the whole journal, so the notice named 11 lost fills as surviving.

**Cause.** It placed the fork just before the number of the seen epoch, but the restored set had used the lower numbers again. "Missing from" omitted the entry that had halted the set.

**Fix.** The seen entry carries its [chain](../histories.md). The fork is the first history of the journal that this chain lacks, and that history's first entry says what was saved before it.
Both are in the journal, so a rebuilt replica has them too. The file `cold-starts` is gone.

**Test.** `ForkPositionTest`.

**Cost.** None.
