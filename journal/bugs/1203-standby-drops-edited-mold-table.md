# Bug 1203: the upgrade step for a standby's MoldUDP64 tables does not last

Status: fixed, in the manual.

**Found by.** Independent model-run testing of the fix of [bug 713](713-new-site-has-no-mold-channel.md).

**Symptom.** A table that was added to a running standby's `cluster.toml` was set aside at the active site's next change, and the promoted site sent no packet.

**Cause.** A standby refuses `publish-config`, so its replicas know only the tables that they loaded at their start. The changelog did not say to restart them, and the manual had no procedure.

**Fix.** Both say to edit the file while the standby is stopped. On processes, the promoted site then sends its packets, also after a change at the active site.

**Test.** None for the wording.
