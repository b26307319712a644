# Bug 112: a publisher that wakes from a pause records all other nodes as down

Status: fixed.

**Found by.** An independent tester, in a browser.

**Symptom.** After a pause of 4 s, every console's history had a failure of each healthy node, and the publisher's page showed the market as
unreachable.

**Cause.** The read timeouts of its event streams expired before it had read their sockets.

**Fix.** Silence is twelve checks in a row without input, 250 ms apart. A pause of the observer counts as one.

**Test.** `ConsoleFaultsIT.shouldBlameOnlyThePausedNode`.

**Cost.** Four timer runs a second per stream.
