# Bug 605: `wex check` times an order by another primary's clock

Status: fixed.

**Found by.** A day of 198 million requests on separate machines, whose wall clocks differed by up to 20 ms. `DEADLINE` reported 16 orders, "at least 33590 us" late.

**Cause.** The checker kept one clock offset for each partition. All those orders were sequenced 48 ms after a handover, by a primary whose clock was 12 ms ahead of its predecessor's.
The new primary's first answers had raised the offset to 16.5 ms. Then delayed answers of the old primary lowered it to 8.0 ms, and no answer was fast enough to contradict that.
The next 100 ms proved an offset between 8.2 and 15.4 ms. By the new primary's own bound of 14.8 ms, the orders took 27 to 30 ms, and their deadlines were 32 to 34 ms.

**Wrong guess.** The first suspect was the old offset outlasting the handover. It had been replaced within 12 ms, and came back.
The simulator cannot find this, because its wall clocks agree until one jumps, and then it stops timing orders.

**Fix.** A history's digest lists the orders that seem late, each with the sample behind its offset, and the lowest sample of every 100 ms. A journal's digest has the last timestamp of each epoch.
If the order and its sample are of one epoch, the verdict is as before. Otherwise the best sample of the order's own epoch decides.

**Rejected.** Requiring a later sample to confirm the offset needs no journal, but excuses a delay that lasts. A tolerance for clock differences excuses every order.

**Test.** `SequencingDelayTest.shouldTimeAnOrderByTheClockOfANewPrimaryThatIsAhead` and `shouldTimeAnOrderByTheClockOfThePreviousPrimary`. Each accepts 30 ms and rejects 31 ms.

**Cost.** An order whose epoch has no sample is counted under `Not checked:`. Without journals, or if a wall clock steps by milliseconds within an epoch, a false violation is still possible.
