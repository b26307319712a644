# Bug 991: a stalled disk fails any system test that enters an order

Status: fixed.

**Found by.** A review, and then one full run of the checks on a crowded machine, in which `MarketDayIT` failed.

**Symptom.** `wex order enter` got `BUSY` ten times. The test's load had 85% `BUSY` for 16 s.

**Cause.** By the logs, saves took one to three seconds throughout: the primary kept journaling its timer, and the publisher's saved position advanced only in such steps. The test had killed one replica, so both others had to sync, on a disk that all tests share.
The disk itself was not measured. `BUSY` is the right answer then, but the test required an acceptance within the command's ten attempts.

**Fix.** A system test repeats a `wex order enter` that must succeed and has ended with `BUSY`, for up to two minutes. Its assertions on the order's effect are unchanged.

**Test.** None: the change is in the tests, and no test stalls their disk.

**Cost.** A fault of the product that refuses orders for under two minutes no longer fails those tests. `FirstOrderIT` and the simulator's scenarios still require a prompt acceptance.
