# Bug 307: TLS handshakes livelock a relay's WebSocket port

Status: fixed.

**Found by.** An independent tester of the feeds.

**Symptom.** Of 8,000 subscribers that connected within 2 s and retried after a failure, about 200 logged in, and then none for 40 s.

**Cause.** The port closes its oldest unauthenticated connection, and its worker did the oldest handshake first. So it worked only on
connections that were about to be closed. The FIX port had the same code. The HTTP port has no such queue: one thread accepts and does the handshakes.

**Fix.** `HandshakeScheduler` does the newest first, and a handshake's second task before any new one. Sparing queued handshakes from eviction
would not do: 4,096 of them took longer than the login timeout of 15 s.

**Test.** `TlsOverloadTest`. On three crowded cores, all 8,000 subscribers now logged in within 47 s. Two more runs ended at 45 s with 5,800 and 7,076.
With at most 3,000 connections in progress, which never livelocked, 45 s gave 7,183 logins before the fix and 6,869 after it, in one run each.

**Cost.** Under overload, an early client can wait behind later ones until its timeout. In those last two runs, 1,358 connections were closed before the fix and 5,971 after it.
