# Bug 343: A FIX cancel of an unknown order waits for an unrelated partition

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** One partition had been down since the session's first Logon. The cancel of a busy or unknown order got no answer until it returned, and
then canceled a later order with that ClOrdID.

**Cause.** The fix of [bug 13](013-fix-reset-and-lost-clordids.md) held such a cancel if it preceded the replay of its symbol. A cancel has no symbol, so that meant all partitions.

**Fix.** It is held only until the first partition is replayed, or while the journal is known to be incomplete. No order is forwarded in either state.

**Test.** `HeldCancelTest.shouldNotHoldTheCancelOfAnUnknownOrderOnAnOrdinaryDayIfAPartitionIsDown`.

**Cost.** None.
