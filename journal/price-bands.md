# Price bands

The collar follows the last trade, so a few one-share trades can walk it anywhere, and nothing paused a symbol. Bands need a five-minute mean, timeouts, and cancels when they move,
with bounded work per input and no cost to symbols without a tier. None of the rejected options was built.

| Question | Rejected | Chosen |
|---|---|---|
| The mean | A queue of trades, whose memory grows with the rate | 60 buckets, 1.4 kB per symbol. Each has its first trade's ordinal, so a break finds its bucket |
| Which trades | All, which lets one share move the bands after 30 s | Round lots, like the plan's eligible trades |
| The limit state | A test after every order and cancel | Sampled at each timer input. A gap under 100 ms can go unseen |
| Its size | Any displayed order, with which one share paused a quiet symbol for five minutes | A round lot at the band, like the plan's best bid and offer |
| Its end | The plan's immediate recalculation, with which a flickering bid walks the bands | The 30 s hold applies there too |
| Orders that a band passes | Canceling all at once, which is unbounded; or marking them as covered, which needs a test per resting order | Steps of 512, and `BUSY` while the best order is through a band. That needs no state |
| ITCH | A message of our own, which outside readers refuse | `J`, the auction collar, which has the same fields |

A reopening without a trade takes the band as its reference. With the last trade, the same bid would be at the same band again, and the symbol would pause forever.

A plain enter used to test two bit sets, for restricted and for collecting books. A collecting book is restricted, so it now tests one, and bands add no test.

**Rule 201** costs a trade one comparison with a price that is 0 while the rule is off. A restricted book sets the same bit. The matcher counts the triggering trades instead of
keeping a flag, because otherwise one broken trade at $0.01 would still restrict short sales for two days.

Two further differences from the plan became [bug 940](bugs/940-band-mean-differs-from-plan.md).

The property test found that the matcher chose between `PRICE_BAND` and `PRICE_COLLAR` after the order's trades had moved the collar.
The simulator found that `wex check` missed the end of a timer input, which had never been an event before.
