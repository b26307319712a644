# Bug 845: Free sweeps of reserve orders make other members' orders busy

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** 150,000 IOC orders a second that each took 25 slices of one reserve order made about half of another member's orders `BUSY`.

**Cause.** A sweep of up to 25 orders is free, because each of those took an input of its own. A renewed slice takes none.

**Fix.** Under rules 5, each slice after the first that an order renews adds to the sweep debt. By default, that allows a session 250,000 a second.

**Test.** `HiddenSharesTest.shouldChargeTheSlicesThatAShallowSweepRenewsToItsSender`.

**Cost.** A subtraction and a comparison per sweep.
