# Bug 25: a restart publishes a refused edit

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** After one replica's restart, any command published the edit. A symbol got two books, and no next day could begin.

**Cause.** Nodes started from, and served, the files that operators edit.

**Fix.** Nodes and commands use `config.published`. For clusters that already have the damage, no command journals a listing whose book is
in another partition, and `next-day` accepts differences that only it can end.

**Test.** `ConfigDistributionTest.shouldNeitherApplyNorServeUnpublishedEditsAfterARestart`.
It fails if nodes load the editable files.

**Cost.** A primary's alert no longer covers unpublished edits. `wex admin status` and a starting node warn of them, which `ReferenceDataIT`
now expects in place of the primary's error.
