# Bug 422: a relay that outlives a restore of copied files keeps a void book

Status: fixed.

**Symptom.** A relay kept running during the restore of [bug 420](420-restore-reuses-an-exec-id.md), in which a symbol went from sequence 6 back to 0. Twelve seconds later it reported itself ready, and still
served the 6 void bids, marked stale, also to new subscribers. That lasted until the symbol reached its old sequence, or the relay restarted.

**Cause.** `ParentLink` subscribes with the sequence of the relay's book, and the parent's `ChildTopics` withholds any book below it. The fix of [bug 394](394-resume-with-a-foreign-sequence.md),
`SubscriberSession.tryRejectMinSequence`, covers only subscribers.

**Fix.** Links and subscribers share one rule, `BookTopics.isConfirmedAfterRequest`: a parent whose unmarked book is confirmed 3 s after the request sends it whatever its sequence.
The link needs no new message, since only that rule lets a sequence decrease. A relay that sees a decrease records the version, and sends `unknown_sequence` to each subscriber whose last book precedes it.
Its own children see the same decrease. The request's time is kept per topic, because a busy link always has some recent request.

**Test.** `RestoredPartitionTest.shouldServeTheCurrentBookFromARelayThatOutlivesARestore` and `shouldRejectTheVoidSequenceOfAConnectedSubscriberThroughTwoTiers`.

**Cost.** Eight bytes per topic, and as many per topic and child. The void book stays, marked stale, for those 3 s.
