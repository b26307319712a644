# Bug 823: `next-day` keeps a partial copy, and the inquiries choose it

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A replica was emptied shortly before the close, and every node was ready. `next-day` ended its backfill for good. `find-order --day` and `export-trades --day` then failed, although the host had two full copies.

**Cause.** `next-day` did not look at the replicas' histories, and the inquiries used only the first directory that had the end of the day.

**Fix.** Ready now [means a full copy](820-ready-without-a-full-copy.md). `next-day` waits for a running replica that would be its set's second, as it does for a reader, and warns of a third. So one lost archive does not hold up the day.
The inquiries continue at the next directory when one lacks a record.

**Test.** `FullCopiesTest` and `LongDayIT`.

**Cost.** `next-day` can wait up to `--delivery-timeout` for a backfill.
