# Trade breaks

One trade at $0.01 could not be undone, and with a collar it blocked buying into the next day. A break needs the trade's parties and the last price before it,
but an order must not pay for a history that a day reads a few times. None of the rejected options was built.

| Where the trade is found | Outcome |
|---|---|
| The matcher keeps every trade | Rejected: memory and snapshots would grow with the day's trades |
| Each replica reads its output log when it applies the break | Rejected: the matcher would do I/O, and a publisher has no such log |
| **The command finds it, and the input carries both fills and the previous unbroken trade** | Chosen. A trade costs nothing more |

The lookup races with other inputs. A later trade is harmless, because the input names the trade's ordinal and the matcher knows which ordinal is last.
Another break may have removed the previous trade, so the input names the number of breaks that its lookup saw, and has no effect with any other. That also makes a repeat harmless.
A break inside a running auction has no effect either, instead of joining the deferred cancels: the command reads the result and repeats.
The reference book keeps every trade and ignores the input's ordinals, so the property test checks the lookup too.

**The filled quantity stays.** The first version lowered it, to keep FIX's OrderQty equal to CumQty plus LeavesQty. That was [bug 460](bugs/460-replace-reopens-broken-shares.md).

**ITCH shows an auction as one cross** under its last match ID. A `B` with one trade's ID would remove either nothing or everything, so the matcher keeps 32 bytes per auction,
and the feed breaks the cross and repeats the rest.

**A renamed symbol** has copied its last price to another book, so a break in the old one left a wrong next reference price. The command now refuses it. A rename also dropped
Rule 201's restriction, which now follows the new name.

**FIX** reuses the message of a void fill, but a break has its own ExecID, since a recovery can void the break and keep the fill.
