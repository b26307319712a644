# Bug 766: A second rename lifts Rule 201

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After two renames, the security was unrestricted on the next day. After a swap of two symbols, the other security had its restriction, as did one that took over its old symbol.

**Cause.** `next-day` followed the chain of the day's renames, from which each rename had removed the previous link. A chain also cannot say whether a trigger preceded a rename. And a relisted book kept the state of its previous security.

**Fix.** Each rename records the symbol under which its security has triggered the rule. A book that gets another security loses its restriction, by a new field of `ShortSaleRestrictionInput`. One that gets its own back keeps it, so that a break can still lift it.

**Test.** `ShortSaleInheritanceTest`, `ShortSaleRestrictionTest.shouldLiftTheRestrictionOfBothDaysForAnotherSecurity` and `RenamedSymbolIT`.

**Cost.** An optional column of `renamed-symbols.csv`.
