# Bug 966: the warm-up's tests depend on the host's speed

Status: fixed.

**Found by.** Two full runs of the checks: one in CI, and one at a load average of 150 on 32 cores.

**Symptom.** `WarmUpIT` counted 109 first compilations against a bound of 100. `OrderPathWarmUpTest` got no report from a FIX gateway's warm-up.

**Cause.** A warm-up ends at a timeout, so that a slow host still starts its node. The tests asserted what it had done by then.

**Fix.** The timeout for the first reports or book is a parameter, and the unit tests give it ten minutes. The bounds on the JIT became [a test in simulated time](../warm-up.md#testing-it-without-a-stopwatch).
`check-mutations` allows a test 15 minutes instead of two, which three tests had exceeded in the second run.

**Test.** `OrderPathWarmUpTest`, `FeedWarmUpTest`, `WarmUpCoverageTest`.

**Cost.** No test bounds the methods that the JIT discards in a first surge.
