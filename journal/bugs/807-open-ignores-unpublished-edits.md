# Bug 807: unpublished edits do not stop `open`

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With a changed password in `credentials.csv` that was not published, `open` succeeded without a warning, and the old password still logged in.

**Cause.** `open` and `pre-open` compared only the reference data with the files.

**Fix.** Both refuse any unpublished edit, with the check that `next-day` has.

**Test.** `ReferenceDataIT.shouldNotOpenTheMarketWhileAReplacedPasswordIsUnpublished`.

**Cost.** None.
