# Bug 114: the console misdescribes a wiped backup

Status: fixed.

**Found by.** An independent tester, in a browser.

**Symptom.** At midday it had "started the trading day", and its lag was only the traffic since it stopped.

**Cause.** A node without an event file assumed a new day. The primary knows a backup's position only from its last heartbeat.

**Fix.** The event says "has started", and the lag of a replica that is not ready is shown as a lower bound.

**Test.** `ConsoleFaultsIT.shouldNotClaimToKnowTheHistoryOrTheLagOfAWipedBackup`.

**Cost.** None.
