# Bug 1126: a publisher refuses an ended ITCH session that it could serve, or calls it replaced

Status: fixed.

**Found by.** Independent model-run testing saw three refusals; the wrong answer was found by reading.

**Symptom.** A publisher refused the previous day's session in three cases:

1. It had only the directory of an earlier day with the same date. It then even said that this day's empty session had replaced the requested one, which makes `ItchClient` discard a valid day.
2. It had rebuilt the session, and another `next-day` had followed.
3. The session's directory was deleted while it ran. It accepted each login and then disconnected, until its restart.

**Cause.** It decided once, at its start and by date alone, whether it lacked the previous day. It did not look for rebuilt sessions in earlier directories.

**Fix.** A publisher can always rebuild the previous day. A login goes to the last day of its date, preferably a stored one; a session whose file is gone no longer counts as stored. Rebuilt sessions of earlier days are served. Only a day without orders can be repeated, so such a session claims to replace another only if it is the previous day. If two replicas lack the day, the rebuild now ends, and logins are told that it is not stored.

**Test.** `ItchDayTest.shouldRebuildThePreviousDayIfItHasOnlyAnEarlierDayOfThatDateOrItsFilesAreDeleted` and `shouldNotCallTheSessionOfARepeatedDateReplacedByThatOfTheFirst`, `EarlierDirectoriesTest`, and `EarlierDayReplayTest.shouldStopWaitingForASessionThatTheReplicasLack`.

**Cost.** A flag in format 2 of `itch-end`, and a usually empty `previous-day` in each publisher's directory.
