# Bug 28: `publish-config` succeeds without the edits

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** Another operator's change replaced the edited files. A replaced password stayed valid.

**Cause.** An installation could not tell edited files from published ones.

**Fix.** It compares them with the published copy, keeps edits in `config.history/edits-before-REVISION`, and leaves a marker that fails the
next `publish-config` with their paths.

**Test.** `ConfigDistributionTest.shouldFailToPublishEditsThatAnotherChangeHasReplaced`.

**Cost.** None.
