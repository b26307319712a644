# Bug 110: A FIX gateway runs out of file descriptors

Status: fixed.

**Found by.** An independent tester of public failure reports.

**Symptom.** With a limit of 1,024 and 473 members, each primary in turn exited.

**Cause.** Only accepted sockets were counted.

**Fix.** A session's link and a proxy's connection reserve a descriptor from the same budget. Without one, the member is refused.

**Test.** `FixPortIT.shouldLeaveDescriptorsForFilesWhenTooManyMembersLogOn`.

**Cost.** A low limit admits fewer members.
