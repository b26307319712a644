# Bug 803: `find-order --day` silently omits gateways' refusals

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After `next-day`, an order that got `RATE_LIMIT` had "no such event", with exit status 0.

**Cause.** Gateways keep refusals only in memory. A past day lists no gateways, so none caused a warning.

**Fix.** The command names that source as not searched, and exits with 3 if it finds no event. With events it exits with 0, as in 0.4.0, since no host has that source. On the current day it exits with 3 whenever a gateway has restarted or overwritten refusals since the order's acceptance, or without one since the session's first login, which each partition now records. A gateway that does not answer gives 1.

A gateway that has accepted a login while no partition was up, and has restarted before the next, still counts as complete.

**Test.** `OrderHistoryTest`, `InquiryIT.shouldListFindAndExportOrdersAndKeepAPinnedSymbol`.

**Cost.** A past day's search of a native session that has logged in exits with 3 if it finds nothing. A partition's state has 8 more bytes per session.
