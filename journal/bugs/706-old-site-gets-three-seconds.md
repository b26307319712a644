# Bug 706: A slow old site gets 3 s, whatever `--timeout` says

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With `--old-site-is-fenced`, old replicas that needed 5 s to scan their journals counted as lost. Fills became void, and the open orders were canceled.

**Cause.** The flag also selected the timeout for optional nodes.

**Fix.** Every replica gets the `--timeout` at each step. Only one whose host refuses the connection is given up at once.

**Test.** `PromotionLossTest.shouldWaitForASlowOldSiteUntilTheTimeout`, with a slow scan and with a site that is silent for 7 s.

**Cost.** If the old machines are gone and nothing refuses, the command waits for the `--timeout`, 30 s by default, instead of 3 s. It says so, and the operator can lower it.
