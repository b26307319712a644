# Bug 843: The drop copy of thousands of sessions cannot replay

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 4,500 sessions, each login was evicted for the gateway's memory limit before its first report. With 2,000 mostly idle ones, a replay took 50 s and delayed the gateway's other members.

**Cause.** Each stream could hold 256 reports outside the gateway's budget. Each replayed report visited every stream, each refill resumed every stream, and the login and logout searched lists once per stream.

**Fix.** The [new merge](../drop-copy-merge.md) counts every held report, and its work per report is logarithmic. A replica sends exactly as many reports as were asked for, and cancels a session's replays without a search.

**Test.** `LargeDropCopyTest.shouldReplayManySessions`, `RandomMergeTest`.

**Cost.** A drop copy of many sessions replays in smaller batches.
