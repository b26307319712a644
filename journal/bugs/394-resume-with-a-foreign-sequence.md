# Bug 394: a subscriber that resumes with the previous day's sequences gets no books

Status: fixed.

**Symptom.** A WebSocket client that sent `min_sequences` after `next-day` got only heartbeats while its symbol traded. A sequence of a lost history has the same effect.

**Cause.** A relay withholds a book below the requested sequence, because it may be behind the subscriber's previous relay. It could not tell that case from a sequence that it will not reach.

**Fix.** A subscription may name the day of its sequences. For all others, the relay's [confirmed time](../feed-freshness.md) decides: the subscriber had its book before it asked, so an unmarked book that is confirmed after
the request cannot be older. If its sequence is still lower, the relay sends `unknown_sequence` and the book. The margin of 3 s covers the delays that a confirmation leaves out.

A history ID in each position was not built. An ordinary cold start changes the ID while the books continue, so relays would have to order IDs or send older books; and existing clients, which send none, would still need this rule.

**Test.** `ResumeTest`, and `FeedClientTest.shouldAcceptALowerSequenceOnlyAfterTheServerHasRejectedItsOwn`.

**Cost.** A client without a day waits 3 s for its book. A client whose new history has already passed its sequence gets the current book without a notice, which no request could show to be due.
A book replaces all earlier state, so nothing void stays; `RestoredPartitionTest.shouldReplaceAVoidBookWhoseSequenceTheNewHistoryHasReached` covers an equal sequence too.
