# An independent reference book that no longer agrees

## Problem

A tester wrote a second reference book from the manual of matching rules 2, and a script that compares it with a real cluster: random requests, operators'
commands and restarts, and every field of every report but the times. It agreed with release fbfc45e. Unchanged, it now fails, and stops at the first difference.
Of eight runs, six stopped at a replace that closes a post-only order, and one at a login's mark. In one, the script's own idle connection timed out.

## The differences

`ReferenceEquivalenceTest` compares every byte of every report with the project's own reference book, across snapshots. The last column has the tests
that fix each expectation independently of that book.

| The script expects | Why that is wrong | Bug | Tests |
|---|---|---|---|
| A replace is checked against the book with its total quantity, so one that closes a post-only order gets `POST_ONLY` | It leaves nothing open and cannot trade. Rejected, the order keeps filling | [94](bugs/094-closing-replace-rejected.md) | `CrossingReplaceTest` |
| A login's `highestOrderId` leaves out the IDs that a gateway refused | Such an ID now stays refused, so a client that continued from the lower mark would get `BUSY` for new orders | [14](bugs/014-refused-id-on-new-connection.md) | `RefusedOrderIdTest`, `GatewayRefusalTest` |
| The debts do not refuse a market fill-or-kill order whose first level is beyond the collar | It still reads levels, without any bound | [92](bugs/092-market-fok-beyond-collar.md) | `FillOrKillDebtTest` |
| The partition's debt grows while it is over its limit | Five seconds of one member's orders then blocked all sweeps for five minutes | [92](bugs/092-market-fok-beyond-collar.md) | `FillOrKillDebtTest` |
| Over the partition's limit, a fill-or-kill order may read any number of levels if its preview is short | A member's own order, or a covered one, hides a long scan | [93](bugs/093-fok-scan-beyond-partition-debt.md) | `FillOrKillDebtTest` |
| Each mass cancel runs a step at once, and an order counts for the one that names its symbol | A retried mass cancel then splits its count, and the first answer is too low | [85](bugs/085-fix-mass-cancel-count.md), [232](bugs/232-mass-cancel-count-owner.md) | `RetriedMassCancelTest` |

## Evidence that there are no others

A copy of the book with those six changes agreed in three runs of 100,741 requests in all, with sweep limits of 60, 1,000 and 25,000. They had 627 refusals by
a debt, and one login whose mark was a refused ID. The copy accepts a higher mark only if a gateway refused exactly that ID. Two earlier copies without the second change agreed on
160,841 and 439,510 requests.

Runs of 70 s with one change left out showed the difference of the bounded scan. They did not show those of the collar, the partition's debt or the mass cancels, which rest on
reading both books: the script takes a `BUSY` for an expiry unless its book has a debt, and it waits for each mass cancel's answer before it sends another.
