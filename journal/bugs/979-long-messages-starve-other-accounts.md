# Bug 979: one account's long WebSocket messages starve other accounts

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** While one connection sent 130 messages of 60,000 bytes a second, another account needed 2.0 s for its first 4,000 books, instead of 0.06 s.

**Cause.** The fix of bug 783 made a message a task in the accounts' round robin. A turn has 16 steps, but a task ran whole, at up to 32,768, and the excess was charged to no account.

**Fix.** Deficit round robin: an account skips turns for its excess steps, also if it has no further request.

**Test.** `SubscriptionRequestsTest.shouldChargeLongTasksToTheirAccount`.

**Cost.** A request can still wait for one long message per other account, 33 ms at most. The connections of one account share its turns without such a charge.
