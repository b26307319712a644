# Bug 953: one slow save in a quiet partition makes the next stall admit 280 ms of orders

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Saves took 1 ms, and one between two quiet seconds took 400 ms. When both backups then stalled, the orders of the first 277 ms were journaled, instead of those of 6 ms. They took effect 3 s late.

**Cause.** The estimate of a save's usual time starts again after an idle second, and its result is assumed after the next one. That period had one sample.

**Fix.** The assumption is the lower of the last two busy periods' results.

**Test.** `QueueDelayControllerTest.shouldNotTakeOneLateSampleBetweenIdlePeriodsForTheUsualLatency`.

**Cost.** If saves have really become slower, one more period starts by holding orders until its first save.
