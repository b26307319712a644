# Bug 113: the console shows a restart as a failure, and a dead node as starting

Status: fixed.

**Found by.** An independent tester, in a browser.

**Symptom.** Each node was red for a second during `wex admin restart`. For 30 s after `next-day`, killed nodes were in maintenance.

**Cause.** A node's start event arrives before its first sample, and the page applied the earlier report of its absence to the new process.
Any node without an event on a new day counted as starting.

**Fix.** A node whose start follows that report is recovering. When a node's HTTP port fails, the serving node tries its admin port, which
stays open between days, and only a node that runs counts as starting.

**Test.** `ConsoleFaultsIT.shouldShowNoRestartAsAFailureAndNoDeadNodeAsStarting`.

**Cost.** One more connection attempt per absent node every 500 ms while a page is open. A node that a new day adds is down until its
process has started.
