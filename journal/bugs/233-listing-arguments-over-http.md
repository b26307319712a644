# Bug 233: the console shows the price, collar and weight of `list-symbol`

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** `/events`, which needs no login, had the whole command line.

**Cause.** A command was either public with all of its arguments or with none.

**Fix.** Only the leading symbols or the date of a public command are shown, and no option but `--market`.

**Test.** `MarketMonitorTest.shouldShowOnlyTheArgumentsThatArePublic`.

**Cost.** None.
