# Bug 1122: a MoldUDP64 channel drops the day's end while it changes its publisher

Status: fixed.

**Found by.** A review.

**Symptom.** If a channel's publisher failed as `next-day` ended the day, the readers got neither the last messages nor End of Session.

**Cause.** A relay delayed its next day only for a channel that was logged in at that moment.

**Fix.** It waits for every channel whose session has not ended.

**Test.** `MoldChannelTest.shouldNotFinishTheDayBetweenTwoPublishers`.

**Cost.** If all publishers of the partition are down, that relay begins the next day 5 s later.
