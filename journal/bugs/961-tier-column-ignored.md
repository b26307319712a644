# Bug 961: A column "Tier" is ignored, so no symbol has price bands

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** `cluster plan --symbols` ignored columns such as `Tier` and `pin` without a message.

**Cause.** A column resembled a missing one only by the first word of its name, which is `luld` for the tier.

**Fix.** The last word counts too, unless it is a unit, and so does the verb of a participle. The file is refused, with the name to use.

**Test.** `SymbolsFileTest.shouldRefuseAMisspelledOptionalColumn`.

**Cost.** A file with an unrelated column such as `Market Tier`, and without `luld_tier`, is refused until that column is deleted.
