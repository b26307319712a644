# Bug 315: a command that fails after the end of the day takes effect

Status: open. After the end of the day, `publish-config` and the commands for credentials and operators still fail but take effect, and
no audit trail has them. `InterruptedCommandsIT.shouldAuditOrRefuseARotationAfterTheEndOfTheDay` is the expected failure.

**Found by.** An independent tester of the wait for readers in `next-day`.

**Symptom.** `set-reference-price`, `rename-symbol` and `delist-symbol` failed during that wait, but were in force on the new day, and in no
audit trail.

**Cause.** A command publishes its files before it journals them, and only the journal knew that the day had ended. The wait made that
interval last minutes.

**Fix.** A command asks the primaries first, and changes nothing if the day has ended. Commands that can revoke a secret still publish, and
so does `publish-config`, which may be needed to correct a file that stops `next-day`. Those, and a command that the end of the day
overtakes, fail as incomplete, and are audited only by their repeat.

**Test.** `InterruptedCommandsIT.shouldRefuseChangesWithoutPublishingThemOnceTheDayHasEnded`. The test of bug 30 needed this bug to publish
its listing and rename, and now publishes the same files directly.

**Cost.** One more round trip for those commands, or a second while a partition is down.
