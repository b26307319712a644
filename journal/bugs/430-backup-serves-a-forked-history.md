# Bug 430: after a restore under running gateways, members get reports of another history

Status: fixed.

**Found by.** The simulator's restore scenario.

**Symptom.** A partition was restored twice, the second time from a longer copy, while the gateways kept running. The set halted, as it must. But in the millisecond before, a connected drop copy got five reports of the
restored history. Its position then named the wrong history, and its next login was told that they were void.

**Cause.** Only a primary compares a gateway's last seen entry with its journal. A backup that served first became the source of reports, and replayed every session's missing numbers.

**Fix.** A backup whose history chain differs from the last source's is no candidate until the gateway has a link to a primary with that chain. A link has a role only after a probe's reply, which follows the check.

**Test.** `ResumeAfterRestoreTest.shouldPassOnNoReportOfAnotherHistoryBeforeTheSetHalts`.
