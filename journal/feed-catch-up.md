# Leaving a late upstream, and ending the pacing

Three causes kept subscribers late after the load had eased: bugs [610](bugs/610-late-catch-up-on-a-slow-edge-relay.md), [784](bugs/784-pacer-delays-catch-up.md) and [785](bugs/785-relay-returns-over-a-slow-link.md).
Only the chosen options were built. The others were rejected by reasoning. [Runs with 250,000 subscribers](full-scale.md#catch-up-after-the-fixes) came later.

## When to leave

A reader sees its own books' age, but learns another server's only by a connection. So its delay had to suit the case in which every relay lags, and every attempt is wasted.

| Option | Result |
|---|---|
| A short delay for every reader of a lagging relay | When a publisher lags, all subscribers would connect at once to relays that are already late |
| A random age limit per reader, from 0.5 to 1 s | The same, and sooner. A slow reader's own queue also reaches that age |
| **The relay compares itself with its siblings, and requests the move** | Chosen. It did that for WebSocket clients already, and `FeedStatus` had the flag. One connection per check replaces thousands |

The relay starts to compare at 0.5 s, four times a second, and requests the move at 1 s. The readers then spread over 0.7 s. Without a request, as for a reader's own slow link, the long delays remain.

## Below a second

A slow reader needs up to 600 ms on a current relay, so a relay can be 400 ms late at most. Its rounds' wait for the CPU counts like its upstream's lag.

| Option | Result |
|---|---|
| Request all moves at 400 ms | Not built. A saturated relay would empty itself into the others, which are nearly as busy, and so on |
| **Ask an eighth of the clients at each check, and all at a second** | In simulation, a saturated relay kept 144 of 500 subscribers, at an interval of 250 ms. A lag of 450 or 900 ms moves all |
| The same for publishers | Not needed: `RequestedMoveTest.shouldLeaveAPublisherWhoseLagIsBelowTheCatchUpLimit` passes without it |

At full size, relays that lost two of their four cores mostly kept 1,600 to 3,500 of 6,900 subscribers, and once 26. Silences moved some of those, and the shares are not known.

## Whether to return

A link that lacks capacity has a fast handshake. Only carrying the books measures it.

| Option | Result |
|---|---|
| A growing delay before the return | Each return still makes the books late for seconds |
| A trial subscription beside the working one | It would measure the link without harm, but needs a second copy of every book, and doubles the relay's input |
| **Keep the last measured result** | Chosen. It only blocks moves for balance, so a relay is never left without a parent |

## The pacer

The pacer's rate is a lower bound of the reader's, since a reader cannot acknowledge more than it is sent. Faster probing had been [rejected](fan-out-at-full-size.md), because one round of backlog is much for a reader whose ten books take 200 ms.
For a reader whose books take a second or more at the measured rate, it is little. So only a pass above 400 ms probes fast, and only after a pong within 50 ms of the fastest: the reader then needed under half a round.

Not starting the pacer while the window has credit was the other option. But a longer round trip uses up the window too.

## Results

Single runs of the real programs on three shared CPUs. The figures before the fixes are those of the bugs' reports.

| Case | Before | After |
|---|---|---|
| 20 subscribers of a relay whose input is 2 s late: the last is current after the load | 3.3 s | 0.1 s |
| Three such lags in a minute: the last leaves after its books are stale | 4.5, 8.6, 16.5 s | 0.7, 0.7, 0.7 s |
| A publisher's link at half the needed capacity: seconds of 45 that are over 1 s late | 29 to 31 | 0 |
| 100 books as datagrams, after a starved relay | 1.9 to 2.2 s | 0.58 to 0.68 s |
| The same, after 160 ms more round trip | 1.0 to 2.0 s | 0.51 to 0.60 s |
