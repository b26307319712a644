# Bug 1186: pages without a login name members

Status: fixed.

**Found by.** A review.

**Symptom.** Anyone who reached an `http` port could read which members sent most, which got busy replies, and which one a kill switch had blocked.

**Cause.** The metrics were labeled with members' names, and the console's events showed the argument of `kill-switch`.

**Fix.** Both rates are by session number, which only `credentials.csv` maps to a member. A kill switch shows without its argument; `wex admin audit` has that.

**Test.** `InquiryTest`, `MarketMonitorTest`, `ConsoleIT`.

**Cost.** The label `member` of two metrics is now `session`, so a member's sessions are not summed.
