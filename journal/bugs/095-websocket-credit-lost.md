# Bug 95: a WebSocket subscriber that answers one of several pings never gets another book

Status: fixed.

**Found by.** An independent tester of the feeds.

**Symptom.** After a pause, clients of libwebsockets kept frozen books with `stale:false`, and heartbeats continued.

**Cause.** A ping was sent only after new bytes, and the keepalive carried position 0. One unanswered ping at zero credit was never
repeated.

**Fix.** The keepalive repeats the last position, and a pong that leaves no credit is followed by another ping after 50 ms. Repeating at
once would have kept a chain of pings alive for each pong of a slow reader. As on the binary feed, a client without credit gets no
heartbeats.

**Test.** `WebSocketCreditTest`.

**Cost.** Up to 20 more pings a second for a subscriber without credit.

The released limit of one second of silence still holds for a client that echoes pings as it reads them, which the same page requires. A
client without credit has unread books, or its pong is on the way. That pong restores its credit, so a book or a heartbeat follows the last
message that it read within a round trip and 500 ms. Only a broken path to the relay prevents that, and silence is then the client's only sign
that its books are old.
