# Bug 205: The ClOrdID of a late replace names no order

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** A cancel or status request said that a filled order was unknown and rejected.

**Cause.** A request for a closed order was refused before its ClOrdID became an alias.

**Fix.** It becomes an alias first.

**Test.** `CancelTargetTest.shouldReportTheStateOfAFilledOrderByTheClOrdIdOfALateReplace`.

**Cost.** None.
