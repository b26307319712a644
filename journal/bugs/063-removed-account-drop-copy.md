# Bug 63: A removed account's fills vanish from the drop copy

Status: fixed.

**Found by.** Independent testers of the native protocol, FIX and the trading day.

**Symptom.** The native drop copy was terminated, the FIX one stopped, and replays lacked the fills.

**Cause.** A drop copy could read only the sessions of current accounts.

**Fix.** Gateways and `wex order reports` add the member's sessions from `removed-sessions.csv`.

**Test.** `StreamStartTest.shouldKeepCopyingTheReportsOfARemovedAccount`.

**Cost.** A drop copy has a stream, often empty, for each removed account.
