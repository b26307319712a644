# Bug 781: `ItchClient` declares a valid day void

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A client that was disconnected during `next-day` called `onReset`, which tells the application to discard the day's trades, and went on with the new day.

**Cause.** After an `S` from every publisher, it logged in without a name, and took any other name for a lost history. But `S` also answers a session of another day, and [temporary states](956-itch-client-voids-a-day-at-a-cold-start.md).

**Fix.** The client no longer infers. It resets only after a publisher has said, in the rejection's debug packet, that the session is replaced, and then asks for the replacement by name. Publishers say so only for a name of the same date, and now also for `TRADES`.
If all say that the session is of a day that they do not serve, `poll` throws. Nassau discards debug packets, so `LoginResponse` reads the login's answer. A new reject code would have broken standard clients.

**Test.** `ItchClientTest.shouldFailWithoutAResetIfItsSessionIsOfAnEarlierDay`.

**Cost.** A program that resumed yesterday's `TRADES` position, and relied on the reset to reach today, must start without a position.
