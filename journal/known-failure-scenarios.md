# Failures of similar systems

Each of these faults has occurred in another matching engine, FIX engine or replicated log, so each has a test of its own here.

| Scenario | Test |
|---|---|
| Wrong remainder after a sweep | `MatchingRulesTest.shouldRestTheRemainderAfterASweep` |
| Trade at the incoming price | `MatchingRulesTest.shouldTradeAtTheRestingPriceOnBothSides` |
| A replace crosses the book | `MatchingRulesTest.shouldTradeAReplaceThatCrosses` |
| Cancel or replace of a filled order | `MatchingRulesTest.shouldAnswerNotOpenForAFilledOrder` |
| Depth underflow | `MatchingRulesTest.shouldNotChangeItsOwnSideWhenAnOrderFillsOnArrival` |
| Self-trade prevention leaves a remainder | `ProtectionsTest.shouldFillAgainstAnotherFirmAndThenCancelTheNewestRemainder` |
| Cancel on disconnect stops the matcher | `CancelOnDisconnectTest.shouldCancelAfterTheGracePeriodAndContinueTrading` |
| A retry executes twice | `ClientScenarioTest.shouldExecuteOnceWhenAFilledOrderIsResentAfterAFailover` |
| Partial socket writes | `OutputBufferTest.shouldPreserveTheByteStreamWhileItCompactsAndGrows` |
| A FIX retry executes twice | `FailoverTest.shouldExecuteARetryOnceAndReplayTheReportsThatWereLostWithThePrimary` |
| Partial writes corrupt FIX messages | `SessionProtocolTest.shouldDeliverIntactMessagesThroughABackupWhenSocketsTakeAFewBytesAtATime` |
| A FIX resend request is forgotten | `SessionProtocolTest.shouldRequestAGapAgainAfterADisconnection` |
| Orders are ignored after a FIX sequence reset | `SessionProtocolTest.shouldProcessAnOrderRightAfterAResetButRememberTheClOrdIds` |
| Truncation to an old commit position | `ReplicationScenarioTest.shouldKeepAnEntryThatARestartedBackupNeverLearnedWasSaved` |
| An old epoch's tail counts as a copy | `ReplicationScenarioTest.shouldReplaceTheDifferentTailOfAFormerPrimary` |
| Replay past the commit position | `ReplicationScenarioTest.shouldPublishNothingFromTheUnsavedTailOfARestartedReplica` |
| A power loss forks the journal | `ReplicationScenarioTest.shouldNotElectAReplicaThatLostItsTailWhileTheFullCopyIsPaused` |
| A flipped bit ends the journal | `ReplicationScenarioTest.shouldRepairAFlippedBitInTheMiddleOfAJournal` |
| A damaged snapshot | `ReplicationScenarioTest.shouldReachTheSameStateFromAnOlderSnapshotWhenEveryNewestOneIsDamaged` |
| A restart needs manual repair | `ReplicationScenarioTest.shouldRecoverUnaidedFromACrashAtEachWriteOfARestart` |
| One frozen backup | `ReplicationScenarioTest.shouldAcknowledgeWithoutAGapWhileOneBackupIsFrozen` |
| Two frozen backups | `ReplicationScenarioTest.shouldAnswerBusyAndHoldCancelsWhileBothBackupsAreFrozen` |
| A clean stop waits for a timeout | `ReplicationScenarioTest.shouldFailOverWithoutATimeoutWhenThePrimaryExits` |
| An image races with updates | `ConflatedFeedTest.shouldShowNoBookBeforeAnImageThatIsDelayedDuringABurst` |
| A reader stalls through a sweep | `ConflatedFeedTest.shouldNotQueueUpdatesForAReaderThatStallsThroughASweep` |
| Checksums at extreme prices | `FeedClientTest.shouldResynchronizeOnlyTheSymbolOfADamagedUpdate` |
