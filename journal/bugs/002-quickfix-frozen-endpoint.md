# Bug 2: QuickFIX/J never gets past a frozen first endpoint

Status: open.

**Found by.** A review of the documented limits against the brief.

**Symptom.** With the shipped configuration and the first FIX node under SIGSTOP, the engine has not logged on after 90 s.

**Cause.** QuickFIX/J returns to its first host after every successful TCP connect, and the kernel of a frozen process still completes
connections.

**Attempts.** The engine's `IoSessionInitiator` resets the index unconditionally, so no setting helps. Its issue tracker reports the same of
3.0.1, and the proposed change was unmerged. A frozen process runs no code, so only its listen backlog can make a connect fail. A backlog of
one or two would do that after as many Logon timeouts and a connect timeout, but would drop the SYNs of hundreds of members at every
failover; that was not run. What remains is to kill a frozen node from outside, for example with `WatchdogSec` in the systemd unit. That was
not built.

**Test.** `FixIT.shouldLogOnWithQuickFixWhileItsFirstEndpointIsFrozen` is an expected failure.

**Cost.** None.
