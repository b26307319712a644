# Bug 209: the ITCH reader of a publisher that is paused across `next-day` never gets the day's end

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** The reader was disconnected for a missing heartbeat, although it had sent them. Both publishers then refused its session, so it
lacked an execution, `M`, `E`, `C` and End of Session.

**Cause.** A publisher counted its own pause as the reader's silence, and no node served a day once it had ended.

**Fix.** A publisher that sees the day end syncs its log and records the end in `itch-end`. On later days it serves that session from the
earlier day's directory. A reader's timeout counts checks instead of time. [Bug 284](284-paused-publishers-miss-the-end.md) covers a publisher that did not see the day end.

**Test.** `ItchDayTest`: `shouldServeTheRestOfAnEndedSessionOnTheNextDay` and `shouldNotCountItsOwnPauseAsAReadersSilence`.

**Cost.** A new file, and one sync at the end of the day.
