# Bug 1207: a FIX session keeps leaving a healthy gateway for one that it cannot reach

Status: fixed, before any release.

**Found by.** Independent model-run testing of the fix of [bug 1166](1166-return-queries-exhaust-descriptors.md).

**Symptom.** A shard could not reach a session's first order gateway, but the other gateway could. Every 24 s the session dropped its login, its orders got busy, and its cancels waited for up to 2.4 s.

**Cause.** Only the current gateway's view decided a return. Unlike the library, a shard has no standby connection that proves the way first.

**Fix.** FIX sessions no longer ask to return, as in 0.4.0. A standby connection for each would bring back bug 1166's descriptors, and even a successful return gave 0.35 s of busy replies on a healthy exchange.

**Test.** `GatewayQueryTest.shouldKeepItsLoginsWhenAGatewayThatItCannotReachHasRestarted`, which replaces that of the return.

**Cost.** After a rolling restart, FIX sessions stay concentrated until their gateway is saturated and moves them.
