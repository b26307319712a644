# Bug 330: A live drop copy of many sessions gives other members BUSY

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** With 200 sessions at 100,000 messages/s and one drop copy, another member got 80% `BUSY`, against 3 to 10% in fbfc45e.

**Cause.** The merge of bug 79 visited every session for each report. It also released only 128 reports per iteration, live ones included. So after one long
iteration the drop copy fell behind, and stayed in replays.

**Fix.** The merger counts the sessions that have everything which a link has announced. While that is all of them, a live report is sent at once.
Live reports that must wait raise the iteration's limit, so a backlog shrinks.

**Test.** `ReportMergerTest`.

**Cost.** None.
