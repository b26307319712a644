# Bug 968: an old copy of a publisher's directory displaces a complete ended session

Status: open.

**Found by.** Independent model-run testing.

**Symptom.** A copy of a publisher's directory from the middle of day 1 was put back on day 3. That publisher then refused logins to day 1's ITCH session. The complete files were kept as `data/DAY/NODE.2`.

**Cause.** The fix of [bug 958](958-past-day-reads-a-void-history.md) lets the newer directory win among those without a journal, and a publisher completes only its latest earlier day. Before that fix, it served a void session instead, which is worse.

**Possible fix.** Compare the directories' `itch-end` files and their recovery numbers. It has not been tried.

**Test.** None yet.
