# Bug 460: a replace after a trade break opens the broken shares again

Status: fixed, before any release.

**Symptom.** 900 shares of a bid for 1,000 were filled and then broken. `OrderTracker.replace` with 100 open shares left 1,000 open.

**Cause.** A break lowered the order's filled quantity, against which a replace's total is counted. A member cannot know whether a replace in flight precedes a break, so no total was safe.

**Fix.** The filled quantity never falls. In FIX, OrderQty stays too, and so exceeds CumQty plus LeavesQty by the broken shares.

FIX defines LeavesQty as OrderQty less CumQty, but no answer can keep that. A member that has 900 of 1,000 filled sends a replace with OrderQty 1,000, and means 100 open shares. One that has seen the break sends the same message, and means 1,000.
A request does not say which reports its sender has read.

| After the break | The replace | Result |
|---|---|---|
| Reopen the shares | Total less CumQty | 1,000 open shares for the first member: this bug |
| Restate OrderQty as 100 | Total less CumQty | The same |
| Restate OrderQty as 100 | Total less CumQty and the broken shares | Safe, but the replace for 1,000 is confirmed with OrderQty 100, and each later one is lowered too |
| Restate OrderQty as 100, and send a TestRequest | Refused until its Heartbeat | That shows only what the member's engine has read. Its application can still have queued the first member's replace |
| Keep the broken shares in CumQty | Total less CumQty | The sum holds, but the member's position is wrong |
| **Keep OrderQty** | Total less CumQty and the broken shares | Safe, and each confirmation repeats its request. LeavesQty is right |

**Test.** `TradeBreakTest.shouldTellBothMembersAndReopenNoOrder`.
