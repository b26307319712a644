# Bug 784: datagram subscribers stay paced after the load eases

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After 4 s with a starved relay or 160 ms more round trip, a subscriber of 100 books needed 1 to 2.2 s to be current, on an idle relay. Over TCP it needed 0.3 s.

**Cause.** Late acknowledgements started the pacer, whose measured rate was only what the market had sent. Its margin then grew from 1%, and doubled only four times a second.

**Fix.** While a pass over the subscriptions would take over 400 ms, each round has a ping, and a prompt pong [doubles the rate](../feed-catch-up.md).

**Test.** `PacedCatchUpTest`.

**Cost.** A slow reader with that many books sends up to ten acknowledgements a second instead of four.
