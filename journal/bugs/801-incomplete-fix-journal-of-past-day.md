# Bug 801: `find-order --day` trusts an incomplete FIX journal

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** On the host of a FIX gateway that had crashed during the day, a filled order had "no such event".

**Cause.** A shard journals no end of the day, and the longest local journal was taken as complete.

**Fix.** The session's last report in that journal is compared with each partition's. If it is behind, the command says so and exits with 1. Only the shard records its own refusals, so a host without a majority of the journals warns of those, and exits with 1 if it finds no event.

**Test.** `InquiryIT.shouldListFindAndExportOrdersAndKeepAPinnedSymbol`.

**Cost.** A past day's FIX inquiry also loads every partition, so the host needs a copy of each.
