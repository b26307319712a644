# Bug 81: After a halted shard's restart, a drop copy lacks the fills of absent sessions

Status: fixed.

**Found by.** Two independent testers.

**Symptom.** A resting order traded, and the drop copy got nothing until its session logged on.

**Cause.** Events came only through the trading session's link, which opens at its first Logon.

**Fix.** The drop copy's login delivers them to both. No link is opened for the absent session, so its cancel on disconnect is unchanged.

**Test.** `DropCopyTest.shouldCopyTheFillsOfASessionThatHasNotLoggedOnSinceTheShardLostItsJournal`.

**Cost.** None.
