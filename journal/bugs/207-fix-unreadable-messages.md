# Bug 207: A FIX primary that cannot read old messages holds back a member

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** With its archive hanging or unreadable, a member with an old gap got nothing at any endpoint.

**Cause.** The primary read only its own log, without a timeout.

**Fix.** A read that fails or hangs for 1 s lowers the node's priority, so it hands over. The priority stays low until the read succeeds, so
nodes with one fault do not take turns.

**Test.** `UnreadableMessagesTest`.

**Cost.** The handover disconnects the shard's members.
