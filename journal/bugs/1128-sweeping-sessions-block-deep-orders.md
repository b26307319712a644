# Bug 1128: a few sweeping sessions make every member's deep orders busy

Status: fixed.

**Found by.** A review of the fix of [bug 92](092-market-fok-beyond-collar.md).

**Symptom.** While several sessions kept sweeping, any member's order that reached over 25 resting orders got `BUSY`.

**Cause.** The partition's debt had one limit for everybody, and the sessions that sent most took each gap.

**Fix.** Under rules 5, each member has a debt that falls by one sweep in 4 s. Members that are under it may go on up to twice the partition's limit, which the others cannot reach. The debt of a session would not do: it is gone after 100 ms, and a member can have thousands of sessions. By arithmetic, holding the higher limit takes about 80 members.

**Test.** `LimitsTest.shouldAcceptTheDeepOrdersOfOtherMembersWhileManySessionsKeepSweeping` and `shouldAnswerBusyToDeepOrdersOfAnyMemberWhileThePartitionsDebtIsAboveTwiceTheLimit`.

**Cost.** Three sweeps at the limit can follow each other at once, instead of two. Snapshot format 6 has the debts. Orders that add no debt do no more work.
