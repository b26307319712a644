# Bug 833: the console subtracts a break from a row of new trades

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** If a break and new trades fell between two updates of a book, their row had too few shares and trades.

**Cause.** A row is the difference of two totals, which are net of breaks. The page recognized a break only by a total that fell.

**Fix.** The day's events have each break with its journal timestamp. A row whose interval contains one becomes the row `earlier`, with the
totals up to then. A count of breaks in each book would have changed the feed's format for all subscribers.

**Test.** `ConsoleSymbolsIT.shouldNotSubtractABreakFromNewTrades`.

**Cost.** The event takes another path than the book, so the net row shows until it arrives. It does not name the symbol, so a break in
another symbol can also merge the older rows.
