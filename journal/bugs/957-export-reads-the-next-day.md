# Bug 957: An export that overlaps `next-day` writes empty trade files

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** `export-trades --day DAY` exited with 0, and replaced members' complete files with ones that had only a header.

**Cause.** The command checked its day once, at its start. Its later status request was retried through the rollover, and the new day's count of trades was taken for the old day's.
`audit`, `break-trade`, `cancel-order` and the ClOrdIDs of `orders` could read another day in the same way.

**Fix.** The requests for the audit trail, an open order and ClOrdIDs name their day, and a node refuses another. A status names its day, which `PartitionStatus.requireDay` checks for each command that acts on it.

**Test.** `LiveRecordsTest` and `OperatorCommandsTest.shouldRefuseReadsForAnotherTradingDay`.

**Cost.** None.
