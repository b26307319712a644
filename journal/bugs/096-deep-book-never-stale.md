# Bug 96: ten-level subscribers keep an old book that is not marked stale

Status: fixed.

**Found by.** An independent tester of the feeds.

**Symptom.** After a publisher and a first-tier relay died together, 8 of 8 subscribers had an old book with `stale=False` for the whole
outage.

**Cause.** The new parent had only the top of the book. Its image lowered the relay's available depth, so the ten-level version with the
stale mark was never sent.

**Fix.** A relay keeps its book when it gets a shallower one, and takes only the stale mark from that and from its differences, until it
gets an image of full depth. This covers shallow images that are not stale too, since the parent may lose its upstream next. Merging the
depths would invent a book. The simulator now fails any run in which a book stays old and unmarked for 2 s. `wex check` later got the same check
([bug 22](022-lenient-checks.md)).

**Test.** `StaleMarkTest.shouldMarkTenLevelsStaleIfTheNewParentHasOnlyAStaleTopOfBook`.

**Cost.** After a failover, top-of-book subscribers wait for the ten-level image if their relay needs one.
