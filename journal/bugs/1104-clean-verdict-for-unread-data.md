# Bug 1104: `wex check` says "clean" of data that it has not read

Status: fixed.

**Found by.** A review.

**Symptom.** Without one load host's digest the output was that of a complete check. If no journal had been replayed with the subscribers' digests, it ended with `Timing: clean`.

**Cause.** Digests did not say which shards they were of, and only the lack of all journals changed a verdict.

**Fix.** A digest names its shards. Each verdict ends with `but some shards are unchecked`, and likewise for feeds and journals. The exit status is unchanged, since partial checks are documented.

**Test.** `HistoryCommandsTest.shouldSayInEachVerdictThatAShardOrAFeedWasNotRead`.

**Cost.** None.
