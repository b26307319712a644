# Bug 782: ITCH never withdraws bands that are removed during a halt

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After `halt`, `set-luld-tier --tier 0` and `resume`, readers kept bands of 9.50 to 10.50 while the symbol traded at 12.00.

**Cause.** The matcher has no bands while a symbol does not trade, so their removal was no change. The resumption sent bands only if there were any.

**Fix.** The feed records whether its last `J` of a symbol had bands, and sends zeros after a trading state `T` without any. That covers a closed market and a new listing of a delisted symbol too.

**Test.** `ItchDayTest.shouldWithdrawBandsThatWereRemovedDuringAHalt`.

**Cost.** A day that an earlier release began keeps its messages, and so the bug.
