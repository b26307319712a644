# Bug 65: A slow listener makes the library drop healthy gateways

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** Three disconnections in a replay of 12,000 reports at 1 ms each.

**Cause.** The idle timeout was judged after a long read, before the socket was polled again. The same read kept the member's heartbeats
from being sent.

**Fix.** Silence is measured up to the last poll. The library sends a heartbeat from within a long read.

**Test.** `SlowListenerTest`.

**Cost.** One clock read per 32 reports.
