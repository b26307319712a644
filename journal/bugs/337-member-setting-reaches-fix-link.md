# Bug 337: A member's new default cancels the orders of a connected FIX session

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** A session had logged on without cancel on disconnect. The operator then set a default of 1 s for its member. After two outages of the order gateways, its orders
were canceled with ReasonCode 5, although its connection had stayed up.

**Cause.** The shard's native login asked for no grace period, and the order gateway replaced that with the member's current default.

**Fix.** An order gateway takes the period of a FIX shard's login as it is. The shard has already applied the default at the Logon.

**Test.** `CancelOnDisconnectTest.shouldNotApplyAMembersNewSettingToASessionThatIsLoggedOn` in `wex-fix`.

**Cost.** None.
