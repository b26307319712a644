# Bug 1102: subscribers stay on a relay that is just under a second late

Status: fixed.

**Found by.** A review of the fix of [bug 610](610-late-catch-up-on-a-slow-edge-relay.md).

**Symptom.** With a lag of 900 ms, every subscriber stayed, although other relays were current. So did those of a relay whose rounds waited 500 ms for its CPU.

**Cause.** A relay asked its clients to move only when its upstream was a second late. That leaves no time for the interval or for reading, and ignores the relay's own delay.

**Fix.** It adds the wait of its rounds to its lag, and [requests moves in steps](../feed-catch-up.md#below-a-second) from 400 ms, while another relay is less than half as late. A client does not move to a relay that requests moves.

**Test.** `RequestedMoveTest.shouldLeaveARelayWhoseLagIsBelowTheCatchUpLimit`, `shouldLeaveASaturatedRelayOnlyUntilItDeliversInTime` and `shouldStayWhileEveryRelayLagsAlike`.

**Cost.** More reconnections, and subscribers do not return, so the relays' loads become uneven. A relay that is 400 ms late opens four connections a second to its siblings.
