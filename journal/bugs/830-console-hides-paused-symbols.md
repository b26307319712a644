# Bug 830: the console hides symbols that are paused or await their reopening

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** While a symbol was in a volatility pause, the header read "Market open" and the halted symbols "None".

**Cause.** Replicas reported only a symbol's own halt. A pause never sets that flag, and `resume --auction-in` clears it at once.

**Fix.** Outside the pre-open, replicas report the engine's set of collecting books as `wex_symbol_awaiting_auction`. The header counts
them, and the halted symbols list them. A pause is still not among the day's events: a replica reads its matcher's state only when metrics
are read, so that history would have gaps.

**Test.** `ConsoleSymbolsIT.shouldListSymbolsThatArePausedOrAwaitTheirReopening`.

**Cost.** One series per such symbol and replica, so one for every symbol while the whole market reopens. That read was not timed.
