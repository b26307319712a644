# Bug 201: a host that missed `next-day` proposes the previous day's journal

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** That proposal had the highest position, so confirming it emptied the current journals. `--day` was ignored.

**Cause.** The command took the day from the local files, and nothing that it sent or printed named a day.

**Fix.** It compares that day with `--day` and with every node that answers. With replicas on several hosts, the value of `--confirm` ends
with the day, and a host on another day refuses it.

**Test.** `RepeatedRecoveryIT.shouldRefuseARecoveryForAnotherDayThanTheClusters`.

**Cost.** None.
