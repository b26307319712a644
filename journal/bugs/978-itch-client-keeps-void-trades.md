# Bug 978: `ItchClient` keeps void trades if it reconnects after `next-day`

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A client was disconnected during a restore, the close and `next-day`. It had delivered two trades, of which the restore voided one, and `poll` threw without `onReset`.

**Cause.** The fix of bug 781 made the client reset only when a publisher names a replacement. A publisher found an ended session only by the names that can resume it, so a void name, and every name of `TRADES`, got the answer for a day that is not stored.

**Fix.** `EarlierSessions` finds a stored day by the name's date, and the answer names that day's last session. The client resets and reads it from sequence 1, because GLIMPSE serves no earlier day. If no publisher serves the replacement, as for `TRADES`, it calls `onReset` before it throws.

**Test.** `ItchDayTest.shouldNameTheReplacementOfAVoidSessionOnTheNextDay` and `ItchClientResumeTest.shouldResetBeforeItThrowsForAReplacementOfAnotherDay`.

**Cost.** A name of `TRADES` lasts for one history, so its reader is also reset if it has missed a cold start that lost nothing. After `next-day` it cannot read those trades again from that channel.
