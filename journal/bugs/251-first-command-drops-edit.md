# Bug 251: a copy's first command drops an edit

Status: fixed.

**Found by.** An independent tester of the fix of bug 28.

**Symptom.** `publish-config` then exited with 0, and the replaced password stayed valid.

**Cause.** Without a published copy there was nothing to compare the files with.

**Fix.** The command asks the replicas which of its outdated files are not in their `config.history`, and keeps those as edits.

**Test.** `ConfigDistributionTest.shouldRecognizeAReplacedEditWithoutAPublishedCopy`.

**Cost.** If the replicas' histories have a gap, `publish-config` fails once without need.
