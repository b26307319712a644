# Orders that wait in the client library

## Problem

The library kept every request until it was answered, and sent all of them after the next login. An order that was entered and canceled
during a 12 s outage filled when the gateway returned, and its cancel got `NOT_OPEN`.

## Design

An order is *stale* once it is older than `maxOrderAgeMs`, or once the application has canceled it while disconnected.

| The order was | Options | Choice |
|---|---|---|
| Never sent | Answer `BUSY` or `CANCELED`; answer `UNAVAILABLE` | `UNAVAILABLE` with a reason. The library cannot know whether an earlier process used the ID, which `BUSY` would promise, and `CANCELED` is an event of a book |
| Written to a socket that then failed | Resend it; drop it and infer the outcome from the replay; resend it as expired | Resend it with the largest `queuedUs`. The exchange then answers truthfully and never executes it. Inferring needs every partition to be up |

The second row matters as much as the first: an order that is written just before the library notices a dead gateway counts as sent.

The cancel itself is always sent, because an earlier copy of its target may be resting. A partial cancel withdraws the whole order.
Lowering the stored quantity instead would send a request that the application never made.

The default age is 1 s. A move after a closed connection takes milliseconds, and a first login from a cold JVM some hundreds. A silent
gateway is left after 2 s, so the orders that were sent to it expire.

## Mass cancels

`firstLoginNumber` makes a mass cancel independent of the mark. The library sets it only if the ID is new when the application calls.
Setting it always was the first idea, and wrong: an application's own retry of an old mass cancel would have named the current login,
and canceled the orders that it had entered since.

With the matcher raising the mark at each cancel, the library's rule against resending an order after its cancel's `NOT_OPEN` was deleted.
