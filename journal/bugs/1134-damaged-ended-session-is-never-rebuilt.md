# Bug 1134: a damaged ITCH session of the previous day is never rebuilt

Status: fixed.

**Found by.** Independent model-run testing of the fix of [bug 1126](1126-ended-session-is-refused-or-called-replaced.md).

**Symptom.** With two bytes of the previous day's `itch.log` overwritten, that publisher accepted every login and then disconnected it, also after a restart. It logged nothing.

**Cause.** Only a missing file made the stored session yield to a rebuild.

**Fix.** After any failed read, which is now logged, later logins go to the rebuild. A day that cannot be rebuilt keeps serving its intact blocks.

**Test.** `ItchDayTest.shouldRebuildThePreviousDayIfItsLogIsDamaged`.

**Cost.** A transient read error also causes one rebuild. Only the previous day is rebuilt.
