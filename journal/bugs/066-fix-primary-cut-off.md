# Bug 66: A FIX primary that is cut off does not hand over

Status: fixed.

**Found by.** Two independent testers.

**Symptom.** Fills were not reported and cancels waited for good, while the node said ready.

**Cause.** The handover needed a request in flight and a timeout at every order gateway in a row. A refusal reset the count.

**Fix.** Every node asks the order gateways how many partitions they reach, and tells its peers. The primary hands over to a backup that has
been better for 1.5 s. Counting failures instead would loop, and close all connections, while every order gateway is down.

**Test.** `PrimaryReachabilityTest`.

**Cost.** One connection from each FIX node to each order gateway, with four queries a second.
