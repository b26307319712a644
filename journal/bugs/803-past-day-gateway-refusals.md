# Bug 803: `find-order --day` silently omits gateways' refusals

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After `next-day`, an order that got `RATE_LIMIT` had "no such event", with exit status 0.

**Cause.** Gateways keep refusals only in memory. A past day lists no gateways, so none caused a warning.

**Fix.** The command names that source as not searched, and exits with 1 if it finds no event. A gateway of the current day that does not answer also gives 1.

**Test.** `InquiryIT.shouldListFindAndExportOrdersAndKeepAPinnedSymbol`.

**Cost.** A past day's search of a native session that finds nothing always exits with 1.
