# Bug 1205: a node that returns with the lost day's data halts a restored partition

Status: fixed.

**Found by.** Independent model-run testing of the fix of [bug 902](902-old-site-halts-its-successor.md).

**Symptom.** After a restore of Monday, Tuesday began again. A publisher with a checkpoint of the lost Tuesday, or the original's standby, then started. All three replicas halted in an open market, for lack of a saved entry.

**Cause.** Both Tuesdays had the same identity and link password, and both journals start in the first epoch. Only the replicas of a standby that got the new configuration compared the day's first recovery number.

**Fix.** That number is part of the links' password, so nodes of two beginnings never connect, and a node restarts when it changes. Every replica and publisher records it, and moves data with a lower one aside.

That left the host's `D/started`, and days of another date or counter: [bug 1240](1240-lost-day-host-halts-or-exits.md), whose fix replaced the comparison of the numbers.

**Test.** `SiteDataTest`, `ConfigStoreTest.shouldNotLetTheNodesOfTwoBeginningsOfOneDayConnect`.
