# Bug 1188: `find-order --day` fails for a removed FIX member whose trade was broken

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After `close`, `remove-member`, `break-trade` and `next-day`, the command printed every event, but exited with 1 on every host: the FIX journal "lacks reports".

**Cause.** A shard gets no reports of a removed session, and the check of bug 801 expected all of them.

**Fix.** For a removed session, the journal must reach the last report that answers a request. The later ones already came from the partitions.

**Test.** `InquiryIT.shouldFindAndExportTheFixOrdersOfARemovedMember`.

**Cost.** That check reads the session's reports.
