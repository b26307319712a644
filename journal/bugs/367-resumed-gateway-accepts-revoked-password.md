# Bug 367: A node that has missed `rotate-credential` accepts the revoked password

Status: fixed.

**Found by.** An independent tester saw the login. A script on real processes then showed the orders.

**Symptom.** `rotate-credential` succeeded with a warning while a gateway was paused. For about 60 ms after it resumed, the old password logged in, and in three of four
attempts it had orders accepted. A node that could not poll the replicas accepted it indefinitely.

**Cause.** A node trusted its passwords however long ago the replicas had confirmed them.

**Fix.** A poll grants a lease of 15 s from its start, and a command that revokes a password and misses a node waits that long. All five ports check the lease.
A replica passes on the rest of its own lease, so a gateway that reaches only one replica still serves. After a pause of at least 1 s, a node also waits up to 0.5 s for a poll,
which ends the connections that the password already has.

| Rejected | Why |
|---|---|
| Only that wait, the first fix | It gave up after 0.5 s, and did not cover a cut |
| Failing the command until the node answers | The password stays usable, and a lost host blocks every revocation |
| Renewing the lease while the replicas refuse connections | A firewall that rejects looks the same |
| Closing all connections when the lease ends | An outage of the replicas would start every member's cancel on disconnect |

**Test.** `PausedGatewayIT`, the lease cases of `ConfigPollerTest`, and one for each of the FIX, ITCH and WebSocket ports.

**Cost.** Once no partition has had two running replicas for 15 s, nobody can log in; connected clients stay. Such a revocation takes 15 s longer while a node is down.

**Why the first cost stays.** Two replicas of a partition can accept a revocation without the third. A node that reaches at most one replica of each cannot tell whether the others are down, or are cut off from it and have just done so.
It can serve logins only by accepting a revoked password in the second case, or if every revocation needs every node, which one lost host would block. No partition trades in the first case.
