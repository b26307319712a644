# Bug 228: 65,000 active sessions exhaust a replica's heap

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** Two replicas exited at a snapshot.

**Cause.** Each session has up to 16 KiB of unsealed reports on the heap, and a snapshot holds a second state. The limit was 1 GiB.

**Fix.** The limit is 4 GiB, which holds the worst case of three states. The blocks have since moved to [native memory](../disk-throttling.md#open-blocks-in-native-memory).

**Test.** `SessionReportsTest.shouldKeepOpenBlocksOffTheHeap`. The real case needs 65,000 logins and 2.5 GB of disk.

**Cost.** None.
