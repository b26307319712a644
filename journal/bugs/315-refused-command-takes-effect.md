# Bug 315: a command that fails after the end of the day takes effect

Status: fixed.

**Found by.** An independent tester of the wait for readers in `next-day`.

**Symptom.** During that wait, commands failed after their whole `--timeout`, but were in force on the new day, and in no audit trail.
Maintenance commands succeeded with an incomplete audit trail, and `wex cluster start` published edits without a record.

**Cause.** A command publishes its files before it journals them, and an ended journal refused everything.

**Fix.** Commands for symbols, members and limits ask the primaries first, and change nothing if the day has ended. Revocations must stay
possible, and so must `publish-config`, which can correct a file that stops `next-day`. So the record of a change that is already in force is
bound to no day, and an ended journal takes it, with those of its inputs that cause no output: kill switches and reference prices.

`next-day` reads the audit trail and the kill switches under its reservation of a revision. A command that has written to an ended journal then
reserves a higher one. Either `next-day` loses its reservation and reads again, or the command finds the new day and journals its record there.

**Test.** In `InterruptedCommandsIT`: `shouldRefuseChangesWithoutPublishingThemOnceTheDayHasEnded`, `shouldAuditOrRefuseARotationAfterTheEndOfTheDay`,
`shouldCompleteAndAuditRevocationsEditsAndMaintenanceAfterTheEndOfTheDay` and `shouldJournalAPublishedChangeOnTheDayThatHasOvertakenIt`.
`ConfigDistributionTest.shouldPlanTheNextDayAgainAfterAFenceAndReportItToALaterFence` and
`OperatorCommandsTest.shouldJournalOnlyInputsWithoutOutputForAChangeAfterTheEndOfTheDay` cover the two mechanisms.

**Cost.** One more round trip for the refused commands, and three more for the others after the end of the day. A command that is overtaken by a
day with another number of partitions is audited, but fails as incomplete; see bugs [350](350-overtaken-command-misses-partition.md) and
[351](351-overtaken-reference-price.md).
