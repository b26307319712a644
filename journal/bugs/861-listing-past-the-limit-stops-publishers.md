# Bug 861: A rename in a full partition stops its publishers for the day

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 65,535 symbols in a partition, `rename-symbol`, or a delisting and a listing, succeeded. Every publisher then exited, and did so again at each replay.

**Cause.** The limit was checked against the rows of `symbols.csv`. A delisted book keeps its stock locate, so the day's books can outnumber the rows.

**Fix.** `ReferenceData` counts the books. Commands use its comparison before they publish, and the primary before it journals, so both refuse the listing. `list-symbol` passes over a full partition.

A journal of an earlier release may already have more books. Their ITCH messages get stock locate 0; the symbol or the order reference in each still identifies the book. Leaving them out would hide trades, and
a delisted book's locate must not change its symbol within a day. The checkpoint had one string of at most 65,535 bytes for the symbols' states, which can now continue in another.

**Test.** `ReferenceDataTest`, and `ItchDayTest.shouldServeAndCheckpointADayInWhichAnEarlierReleaseListedTooManySymbols`.

**Cost.** On such a day, a reader that keys its books only by locate cannot tell the surplus symbols apart.
