# Bug 46: a symbol whose listing a recovery lost restarts at sequence 1

Status: fixed.

**Found by.** Independent testers of the operator's tools and of the feeds.

**Symptom.** The symbol reused its sequence numbers, and subscribers kept the void book.

**Cause.** The recovery moved only the books and sessions that existed at that input.

**Fix.** Under matching rules 3, a book that is listed after a recovery starts in that recovery's range. Every session gets the notice, also
one whose rules or first login follow the recovery.

**Test.** `LateReferenceDataTest`.

**Cost.** None.
