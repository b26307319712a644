# Bug 367: a resumed gateway lets a revoked password trade

Status: fixed.

**Found by.** An independent tester saw the login. A script on real processes then showed the orders.

**Symptom.** `rotate-credential` succeeded with a warning while a gateway was paused. For about 60 ms after it resumed, the old password logged in, and in three of four
attempts it had orders accepted.

**Cause.** The event loop served its sockets while the admin thread was still polling the configuration.

**Fix.** After a pause of at least 1 s, the shortest timeout of a command, a gateway's loop waits for that poll and applies its result before the next iteration. A login takes several iterations.

The documented limit for a node that cannot poll stays: after 0.5 s the gateway logs a warning and serves on its old files. So does one that was cut off instead of paused, until its next poll.
Publishers and relays wait too, since [bug 375](375-resumed-feed-node-has-old-passwords.md).

**Test.** `PausedGatewayIT`.

**Cost.** Such a pause lasts one poll longer, and 0.5 s longer if the polled replicas do not answer.
