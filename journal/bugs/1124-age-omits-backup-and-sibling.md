# Bug 1124: a book's age omits the delay of a backup and of a sibling

Status: fixed.

**Found by.** A review.

**Symptom.** Old books counted as fresh. In simulation, a follower that reached only a backup behind a slow link confirmed times whose entries it lacked. Behind a sibling that was 600 ms late, `getAgeNs()` was 52 to 102 ms.

**Cause.** A follower took any replica's saved position as the present one. A backup withheld its periodic position after 0.5 s of delay, but its entries carry one too. A relay left a sibling's link out of its confirmations, because two siblings would hold back each other's time without end.

**Fix.** A replica's answer to a probe states the age of its saved position: the time since the primary's journal last ended at or below it. The follower subtracts that. A relay counts all its links, and leaves out the sibling's only in what it confirms to siblings, so no cycle forms.

**Test.** `ConfirmationTest` and `PartialOutageTest.shouldCountTheDelayOfASiblingInTheAgeOfABook`.

**Cost.** Eight bytes in each answer to a probe. Ages from a backup are higher by up to two heartbeat intervals of 10 ms, plus a save.
