# Bug 262: a date that begins again reuses its ITCH session name

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** A reader resumed from the sequence number that it had stored for a mistyped date. It missed the real day's directory, its
opening and 3 of 20 orders.

**Cause.** The name followed only the recovery number of the replicas' epoch, and not the one in whose range a repeated date starts.

**Fix.** The name follows their sum, as the journal's numbers do. A login with the old name is rejected.

**Test.** `ItchDayTest.shouldGiveADateThatBeginsAgainANewSessionName`.

**Cost.** None.
