# Replies to third parties in FIX

**Problem.** In volume 2 of FIX 4.4, a hub that sends OnBehalfOfCompID delivers each reply by its DeliverToCompID. Only rejects had it, so a hub could not route a fill.

| Option | Result |
|---|---|
| The route of the session's Logon | A hub serves several firms on one session |
| An attribute of the order | Attributes reach the partitions and drop copies, and have 96 bytes in all. A route has up to 120, and a mass cancel or status request has no order |
| Number each distinct route, and record where the number changes in the message store (chosen) | 2 bytes in a request and in an order's padding. A session without routes stores nothing |

An event has the route of its order, and any other answer that of its request. The first version lost the route of every answer from a partition, because a pending request keeps only the first fields of its input.

The specification also says to reject a message without the field on a session that uses it. The gateway does not, since that would refuse cancels.
