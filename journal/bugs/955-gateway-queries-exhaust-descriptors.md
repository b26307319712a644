# Bug 955: gateway queries use up a FIX primary's file descriptors

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With one of six order gateways down and a partition without a primary, a shard of 200 sessions went from 491 descriptors to its limit of 1,024. The primary exited at its next file.

**Cause.** Each session forwarded its gateway's queries on its own connections to all other gateways, outside the descriptor budget.

**Fix.** Of the sessions at one gateway, only the first forwards queries, and an offer moves all that have been queried (`GatewayQueryGroups`). Each repeats its query on the new connection before its login, because a gateway that is cut off from another partition accepts only sessions to which it has made an offer.

**Test.** `GatewayQueryTest`.

**Cost.** A shard has at most one such connection per ordered pair of gateways. A process of the client library still opens them for each of its sessions.
