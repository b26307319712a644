# Bug 1174: a delay of the network makes an idle gateway throttle a session

Status: fixed.

**Found by.** Independent model-run testing of the fix of bug 1013.

**Symptom.** A session's uplink added 40 ms for half a second. It got an `OrderCredit`, and the library dropped about 140 timely orders after the delay had ended.

**Cause.** The gateway took any run of missed deadlines for a backlog behind a full TCP window. No lower rate shortens a network's delay, so the credit fell to its minimum.

**Fix.** Missed deadlines at an empty socket start a credit only once the delay has grown by a further 4 ms, as a backlog's does.

**Test.** `SaturatedGatewayTest.shouldNotThrottleASessionWhoseNetworkIsSlowForAWhile`.

**Cost.** None measured: the simulated distant overloads have as many orders accepted. A delay that begins during a real overload's credit still lowers that.
