# Bug 310: A long replay outruns the FIX primary's disk

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** During a replay of 1.6 million reports, the primary stepped down with "the disk is too slow", which disconnected the member.

**Cause.** Members' connections were not read while the journal's ring buffer was half full, but the links to order gateways were.

**Fix.** Both pause by the same condition.

**Test.** `RestartedShardTest.shouldNotReplayFasterThanThePrimarysDiskWrites`.

**Cost.** Reports wait up to 100 ms for a disk that is that far behind.
