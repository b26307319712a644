# Bug 1190: the printed undo of `delist-symbol` loses the pin

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A pinned symbol that was delisted, and listed again with the printed command, could move to another partition on the next day.

**Cause.** The advice was built from the matcher's status, which has no pin.

**Fix.** It names the `--pin` option too.

**Test.** `InquiryIT.shouldListFindAndExportOrdersAndKeepAPinnedSymbol`.

**Cost.** None.
