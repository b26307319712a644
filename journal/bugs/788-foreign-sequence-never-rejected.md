# Bug 788: a foreign sequence is never rejected while the connection names others

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A subscriber asked for a sequence of a lost history, and added a symbol with a valid sequence every 2 s. After 16 s it had neither `unknown_sequence` nor the book.

**Cause.** A session had one request time for all of its subscriptions, and each minimum sequence renewed it.

**Fix.** Each subscription has its own time, which a repeat of the same request keeps, as between relays.

**Test.** `ResumeTest.shouldRejectAForeignSequenceAlthoughFurtherSequencesAreRequested`.

**Cost.** 8 bytes per subscription.
