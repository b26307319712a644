# Bug 1243: a site of the lost cluster fences the restored one

Status: fixed.

**Found by.** A review of the fix of [bug 1204](1204-lost-hosts-undo-restore.md).

**Symptom.** A restored cluster got a standby at the old one's addresses. If a host returned there with the files of a site that had been promoted, the restored cluster derived a fence from them. The lost standby also followed the restored cluster.

**Cause.** Both clusters have one secret, and the restored one's generations start again at 1. Tokens name the `exchange_id`, but the poll of the other site did not compare it.

**Fix.** Files with another `exchange_id` are ignored.

**Test.** `SiteConfigsTest.shouldIgnoreASiteOfTheClusterFromWhichItWasRestored`.

**Cost.** None.
