# Bug 2: QuickFIX/J never gets past a frozen first endpoint

Status: a limit for a frozen container; fixed for a frozen process, process group or event loop.

**Found by.** A review of the documented limits against the requirements.

**Symptom.** With the shipped configuration and the first FIX node under SIGSTOP, the engine had not logged on after 90 s.

**Cause.** QuickFIX/J returns to its first host after every successful TCP connect, and the kernel of a frozen process still completes
connections.

**Fix.** The event loop of a FIX gateway passes its listening socket to a child process once a second. After 4 s without that, the child
shuts the socket down, which refuses new connections. The next heartbeat listens again. The child has its own session, so a signal to the node's process group misses it. On Java 25, the port refused connections from the
fourth second of a SIGSTOP, accepted them 0.2 s after the SIGCONT, and refused them 0.2 s after a SIGKILL.

**Rejected.** None of these was built.

| Option | Why not |
|---|---|
| A setting of the engine | `IoSessionInitiator` resets the index unconditionally |
| A listen backlog of one or two | It would drop the SYNs of hundreds of members at every failover |
| `WatchdogSec` in the systemd unit | It kills without knowing the peers. With one node down, that turns a pause into an outage until the third runs (bug 4). It also covers only systemd |

**The limit.** A freeze of the whole container stops the child too, while the kernel keeps running. Then:

- The engine cannot be configured around it. In QuickFIX/J 2.3.1, `pollConnectFuture` resets the address index after every TCP connect, before any byte of FIX or TLS, and reads no
  setting. Any node can be the frozen one, so no order of endpoints helps, and a second session would have its own sequence numbers.
- So the connect itself must fail. Only code on that host can change the listening socket, and all of wex there is frozen. The other nodes have no access to its kernel.
- A watchdog outside the container needs privileges on the host to close another namespace's socket or to filter its port. wex ships no container and runs unprivileged, so that belongs to
  whatever froze the container, as a health check does.

**Test.** `FixIT.shouldMoveQuickFixPastAFrozenNodeThatServesAgainWhenItResumes` stops the process group, and fails if the child is in it.
`FixIT.shouldLogOnWithQuickFixOnlyOnceAFrozenFirstEndpointRefusesConnections`, whose endpoint has no running code at all, asserts the limit.

**Cost.** One more process per FIX gateway, with 46 MB resident, of which 25 MB are private. Two system calls a second on its event loop.
