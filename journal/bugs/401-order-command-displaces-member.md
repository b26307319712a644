# Bug 401: `wex order` ends a member's login and turns off its cancel on disconnect

Status: fixed.

**Found by.** An independent tester who acted as an operator.

**Symptom.** An operator's cancel, even of no order, ended the member's session. Its 399 quotes then stayed open.

**Cause.** The command was an ordinary login: it fenced the member's, and set its own grace period.

**Fix.** Two login flags: the primary refuses the login while another client is connected, and the matcher keeps the previous grace period. A query before the login would have left a race. `wex admin cancel-order` needs no login. The matcher has no index of exchange order IDs, so the primary searches its orders in steps of 16,384, and journals the order's session and first ID.

**Test.** `SessionInUseTest`, `OperatorCancelTest` and `CancelOrderIT`.

**Cost.** `wex order` retries its login while a new primary waits for the gateways: 250 ms, or 3 s if one is missing.
