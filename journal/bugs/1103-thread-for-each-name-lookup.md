# Bug 1103: each connection to a host name starts a thread

Status: fixed.

**Found by.** A benchmark with [250,000 subscribers](../full-scale.md#catch-up-after-the-fixes).

**Symptom.** A process needed a second for 365 failovers while a core idled. With addresses instead of names, on one machine, 1,700 took less.

**Cause.** `HostResolver` refreshed the name for each TCP and UDP socket on a new thread, and started it under a lock that all event loops share. A flight recording showed 8,900 threads, and waits of over 10 ms for that lock.

**Fix.** The threads are reused. Afterwards 534 failovers per process took as long as 365 had (one run each), so this was not the only cost.

**Test.** `HostResolverTest`.

**Cost.** An idle thread stays for a minute.
