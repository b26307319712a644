# Bug 2: QuickFIX/J never gets past a frozen first endpoint

Status: open for a frozen container; fixed for a frozen process or event loop.

**Found by.** A review of the documented limits against the brief.

**Symptom.** With the shipped configuration and the first FIX node under SIGSTOP, the engine had not logged on after 90 s.

**Cause.** QuickFIX/J returns to its first host after every successful TCP connect, and the kernel of a frozen process still completes
connections.

**Fix.** The event loop of a FIX gateway passes its listening socket to a child process once a second. After 4 s without that, the child
shuts the socket down, which refuses new connections. The next heartbeat listens again. On Java 25, the port refused connections from the
fourth second of a SIGSTOP, accepted them 0.2 s after the SIGCONT, and refused them 0.2 s after a SIGKILL.

**Rejected.** None of these was built.

| Option | Why not |
|---|---|
| A setting of the engine | `IoSessionInitiator` resets the index unconditionally |
| A listen backlog of one or two | It would drop the SYNs of hundreds of members at every failover |
| `WatchdogSec` in the systemd unit | It kills without knowing the peers. With one node down, that turns a pause into an outage until the third runs (bug 4). It also covers only systemd |

**Still open.** A freeze of the whole container or process group stops the child too, while the kernel keeps running.

**Test.** `FixIT.shouldMoveQuickFixPastAFrozenNodeThatServesAgainWhenItResumes`.
`FixIT.shouldLogOnWithQuickFixWhileItsFirstEndpointIsFrozen`, whose endpoint has no running code at all, stays an expected failure.

**Cost.** One more process per FIX gateway, with 46 MB resident, of which 25 MB are private. Two system calls a second on its event loop.
