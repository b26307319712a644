# Bug 1224: `wex check` calls the timing clean although it has not timed all orders

Status: fixed.

**Found by.** A review.

**Symptom.** A run whose FIX orders came from another host ended with `Timing: clean`. Only a line above it said that none of them was timed.

**Cause.** A FIX order states no deadline, and a lossy network bounds no transit time, so such orders are timed only with `--max-transit-ms`. A default limit would accuse right runs. The verdicts ignored that count.

**Fix.** The verdicts end with `but some deadlines are unchecked` if any order was not timed.

**Test.** `SequencingDelayTest.shouldNotTimeAnOrderThatIsResentOnANewConnection`.

**Cost.** None.
