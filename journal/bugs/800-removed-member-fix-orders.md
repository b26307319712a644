# Bug 800: `remove-member` hides that day's FIX orders

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** `find-order --cl-ord-id` found nothing for a removed member's filled order, and `export-trades` left its ClOrdID empty. Both exited with 0.

**Cause.** A session's protocol came from its account, so a removed session counted as native.

**Fix.** The member's shard is asked whether it has messages of the session. Events that the shard no longer got, such as a later break, come from the partitions. An export that lacks a ClOrdID exits with 1.

**Test.** `InquiryIT.shouldFindAndExportTheFixOrdersOfARemovedMember`.

**Cost.** An inquiry about a removed native session needs the member's FIX shard too.
