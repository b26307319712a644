# Bug 968: an old copy of a publisher's directory displaces a complete ended session

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A copy of a publisher's directory from the middle of day 1 was put back on day 3. That publisher then refused logins to day 1's ITCH session. The complete files were kept as `data/DAY/NODE.2`.

**Cause.** The fix of [bug 958](958-past-day-reads-a-void-history.md) let the newer directory win among those without a journal, and a publisher completes only its latest earlier day.

**Fix.** A publisher records the recovery number that its configuration shows, so its directories compare like a replica's. With equal numbers, an unfinished session does not displace a complete one.

**Test.** `NextDayTest.shouldGiveTheDirectoryOfAnEndedItchSessionOnlyToAnotherHistory`.

**Cost.** One sync at a publisher's first start on a restored or renumbered day.
