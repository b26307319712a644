# Bug 1189: a MoldUDP64 channel stops without an alert

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Removing or disabling the member whose ITCH account a channel uses stopped that feed. Only the relay's log and a metric showed it.

**Cause.** No alert rule read that metric.

**Fix.** `WexMoldChannelDown`. The commands are not refused: a member must always be removable.

**Test.** `alerts-test.yml`.

**Cost.** None.
