# Bug 807: unpublished edits do not stop `open`

Status: open.

**Found by.** Independent model-run testing.

**Symptom.** With a changed password in `credentials.csv` that was not published, `open` succeeds without a warning, and the old password still logs in.

**Cause.** `open` and `pre-open` compare only the reference data with the files. `next-day` refuses any unpublished edit.

**Fix.** None has been tried.

**Test.** None yet.
