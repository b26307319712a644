# Bug 405: A FIX Logout behind a gap gets no ResendRequest

Status: fixed.

**Found by.** A reading of volume 2 of the FIX 4.4 specification.

**Symptom.** A cancel in the gap was not executed, although the Logout was confirmed.

**Cause.** A Logout was confirmed on arrival, like the answer to a ResendRequest, which must not wait for a gap.

**Fix.** The gateway requests the gap, and confirms once the expected number has passed the Logout's. It keeps that number instead of queueing the message, because QuickFIX/J
gap-fills its own Logout. The specification leaves the wait to the member; the gateway ends it after 2 s without progress, so that cancel on disconnect starts.

**Test.** The Logout cases of `SequenceGapTest`, and `FixIT.shouldExecuteQuickFixCancelsFromTheGapsBeforeALogoutAndALogon`.

**Cost.** The grace period of such a session starts up to 2 s after its last resent message.
