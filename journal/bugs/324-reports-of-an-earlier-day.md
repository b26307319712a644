# Bug 324: the reports that `next-day` discards cannot be read, and some of their readers are not named

Status: fixed.

**Found by.** The review of bugs [290](290-next-day-discards-fix-reports.md) and [295](295-next-day-discards-native-reports.md).

**Symptom.** A reader that was not connected at `next-day`, or lagged through both waits, could not get the rest of its reports, even from an
operator. `trades.csv` has only the fills. The command did not name a drop copy that no node remembered.

**Cause.** Only running replicas served reports, and only known logins were listed.

**Fix.** `wex order reports --dir D/days/DAY` runs a matcher on a kept journal that reaches the end of the day. `next-day` names every
session and drop copy that has reports and whose state it could not confirm.

Gateways still serve only the current day. That is the released contract: a new day has fresh numbers, and a login for another day is rejected.
Waiting for an absent member would let it keep the market closed.

**Test.** `PastDayIT.shouldPrintTheReportsThatAbsentReadersHaveMissed` compares them with those that the running replicas served.

**Cost.** The command matches each journal twice, so that it prints nothing of an incomplete one. It prints the native form of a FIX session's
reports, without ClOrdIDs.
