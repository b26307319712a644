# Bug 812: An export keeps a formula behind a tab or a carriage return

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A ClOrdID of a tab and `=1+1` reached `export-trades` without an apostrophe.

**Cause.** Only four printable characters counted as the start of a formula.

**Fix.** A leading tab or carriage return gets the apostrophe too.

**Test.** `CsvWriterTest`.

**Cost.** None.
