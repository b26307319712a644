# Bug 422: a relay that outlives a restore of copied files keeps a void book

Status: open.

**Symptom.** A relay kept running during the restore of [bug 420](420-restore-reuses-an-exec-id.md), in which a symbol went from sequence 6 back to 0. Twelve seconds later it reported itself ready, and still
served the 6 void bids, marked stale, also to new subscribers. That lasts until the symbol reaches its old sequence, or the relay restarts.

**Cause.** `ParentLink` subscribes with the sequence of the relay's book, and the parent's `ChildTopics` withholds any book below it. The fix of [bug 394](394-resume-with-a-foreign-sequence.md),
`SubscriberSession.tryRejectMinSequence`, covers only subscribers.

**Direction.** The same rule for links: a parent whose book is confirmed after the request rejects the sequence, and the relay passes `unknown_sequence` on to its children and subscribers.

**Test.** `RestoredPartitionTest.shouldServeTheCurrentBookFromARelayThatOutlivesARestore` is an expected failure.
