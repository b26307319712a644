# Bug 354: a symbol that is listed again after the end of the day gets its old last price

Status: fixed.

**Found by.** An independent tester of the fix of [bug 315](315-refused-command-takes-effect.md).

**Symptom.** A symbol with a reference price of $10 traded at $12 and was delisted. After the end of the day, an edit listed it at $10 again.
The new day had $12.

**Cause.** `next-day` took the last trade of the delisted book, because the file had that book's reference price.

**Fix.** It ignores the price of a delisted book.

**Test.** `NextDayPlanTest.shouldUseTheLastTradeOnlyOfABookThatIsListed`.

**Cost.** None.
