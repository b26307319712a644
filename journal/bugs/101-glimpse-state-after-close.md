# Bug 101: after the close, GLIMPSE and ITCH give different trading states

Status: fixed.

**Found by.** An independent tester of the feeds.

**Symptom.** After `halt --market` and `close`, ITCH said halted and GLIMPSE said trading.

**Cause.** A snapshot computed each state from the matcher, which keeps changing after the close, when ITCH announces nothing.

**Fix.** The publisher records each symbol's last announced state, also in its checkpoint, and a snapshot repeats that.

**Test.** `ItchDayTest.shouldGiveASnapshotTheTradingStatesThatItchHasAnnounced`. `ItchCompatibilityTest` shows that ITCH has the bytes of both
releases.

**Cost.** One byte per symbol in the checkpoint.
