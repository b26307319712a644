# Bug 811: `find-order` lists events in the wrong order after a clock step

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After the primary's clock had stepped back, `canceled` preceded `accepted`.

**Cause.** All events were sorted by time.

**Fix.** The sources are merged by time, and each keeps its own order. Between two sources, the clocks still decide.

**Test.** `EventMergerTest`.

**Cost.** None.
