# Bug 460: a replace after a trade break opens the broken shares again

Status: fixed, before any release.

**Symptom.** 900 shares of a bid for 1,000 were filled and then broken. `OrderTracker.replace` with 100 open shares left 1,000 open.

**Cause.** A break lowered the order's filled quantity, against which a replace's total is counted. A member cannot know whether a replace in flight precedes a break, so no total was safe.

**Fix.** The filled quantity never falls. In FIX, OrderQty stays too, and so exceeds CumQty plus LeavesQty by the broken shares.

**Test.** `TradeBreakTest.shouldTellBothMembersAndReopenNoOrder`.
