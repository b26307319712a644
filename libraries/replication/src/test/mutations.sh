# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Saving entries
define_mutation acknowledge-from-one-copy Quorum \
  'Math.min(ownStoredPosition,' 'Math.max(ownStoredPosition,'
define_mutation count-one-backup-as-two Quorum \
  'Math.min(firstPosition, secondPosition)' 'Math.max(firstPosition, secondPosition)'
define_mutation announce-an-unsynced-copy PrimaryRole \
  'Math.max(storedPosition, state.getSavedPosition())' 'journal.getEndPosition()'
test=StalledDiskScenarioTest#shouldAcknowledgeWithoutAGapWhileThePrimarysWritesBlock \
  define_mutation wait-for-the-primarys-disk Quorum \
  'Math.max(peersPosition,' 'Math.max(0,'
define_mutation answer-a-recovery-with-the-synced-end ReplicaProtocol \
  'JournalEnd end = storage.getJournalEnd();' 'JournalEnd end = storage.getSyncer().getSyncedEnd();'
test=ReplicationScenarioTest#shouldNotVoteForAJournalThatLacksAnUnsyncedSavedEntry \
  define_mutation vote-by-the-synced-end Election \
  '.compareTo(storage.getJournalEnd())' '.compareTo(storage.getSyncer().getSyncedEnd())'
define_mutation overwrite-the-unwritten-backlog Journal \
  'getWrittenPosition() > maxBacklog;' 'getWrittenPosition() < 0;'
test=replication.storage.DiskFaultTest#shouldNotCountEntriesThatAFailedSyncLeftInThePageCache \
  define_mutation trust-the-page-cache-after-a-failed-sync Journal \
  'rewriteEntries(durablePosition);' ''
define_mutation vote-before-the-epoch-is-synced Election \
  'granted && phase == VotePhase.VOTE' 'false'
define_mutation win-before-the-epoch-is-synced Election \
  'state.runWhenStored(() -> countVotes(round, voter, voterEnd));' 'countVotes(round, voter, voterEnd);'
test=ReplicationScenarioTest#shouldNotApplyEntriesOfAnOlderEpochBeforeTheFirstEntryOfTheNewOneIsSaved \
  define_mutation count-older-epochs-as-saved JournalIndex \
  'epoch == lastEpoch && position > lastEpochPosition' 'true'
test=replication.log.JournalWriterTest \
  define_mutation skip-the-directory-sync SegmentFiles \
  'directory.getDisk().syncDirectory();' ''
test=replication.log.JournalWriterTest \
  define_mutation skip-the-directory-sync-of-an-installed-segment SegmentDirectory \
  'disk.syncDirectory();
        installedPosition' 'installedPosition'
test=replication.log.JournalWriterTest \
  define_mutation publish-after-one-of-two-syncs JournalWriter \
  'pendingSyncCount.set(2);' 'pendingSyncCount.set(1);'
define_mutation count-unsynced-copy-in-sync-mode JournalSyncer \
  'return syncBeforeAck ? getSyncedPosition()' 'return false ? getSyncedPosition()'
test=ReplicationScenarioTest#shouldNeverRemoveASavedEntryWhileARestartedBackupRecovers \
  define_mutation truncate-to-commit-position BackupRole \
  'primary = candidate;' 'if (!storage.getSyncer().isIdle()) { return; }
   primary = candidate;
   long commitPosition = Math.max(state.getSavedPosition(), storage.getApplier().getPosition());
   if (commitPosition < journal.getEndPosition()) { storage.getSyncer().truncateJournal(commitPosition); }'
test=ReplicationScenarioTest#shouldNotCountAnAcknowledgementFromAnEarlierEpochOfTheSamePrimary \
  define_mutation keep-acknowledgements-of-an-older-epoch Quorum \
  'epochs[peerIndex] == epoch' 'true'
test=StalledDiskScenarioTest#shouldReplyFromABackupBeforeThePrimaryKnowsThatAnOrderIsSaved \
  define_mutation acknowledge-only-to-the-primary BackupRole \
  'peer.hasRole(ReplicaRole.BACKUP)' 'false'
test=StalledDiskScenarioTest#shouldNotReplyWhileOnlyOneBackupHasSyncedAnOrder \
  define_mutation count-a-backups-own-unsynced-copy BackupRole \
  'computeSavedPosition(state.getEpoch(), storedPosition,' 'computeSavedPosition(state.getEpoch(), journal.getEndPosition(),'
test=replication.consensus.QuorumTest \
  define_mutation save-beyond-the-own-journal Quorum \
  'secondPosition), ownEndPosition)' 'secondPosition), Long.MAX_VALUE)'
test=replication.storage.SlowDiskTest#shouldStepDownWithoutAWriteWhenTheBacklogIsFull \
  define_mutation stay-primary-with-a-full-backlog PrimaryRole \
  'stepDown("the disk is too slow");' ''
define_mutation count-an-unwritten-copy JournalSyncer \
  ': journal.getWrittenPosition();' ': journal.getEndPosition();' \
  --in Journal \
  'openPayloadLength = 0;
        writeIfUnsynced();' 'openPayloadLength = 0;'

# Elections and recovery
test=ReplicationScenarioTest#shouldNotElectAReplicaThatLostItsTailWhileTheFullCopyIsPaused \
  define_mutation vote-while-recovering Election \
  '|| !state.isRecovering())' '|| true)'
define_mutation vote-for-a-shorter-journal Election \
  '&& compareJournals(request) >= 0' ''
test=replication.consensus.SplitVoteTest \
  define_mutation vote-twice-in-an-epoch Election \
  'request.epoch() > state.getEpoch()' 'request.epoch() >= state.getEpoch()'
test=ReplicationScenarioTest#shouldIgnoreALateHandoverAfterVotingForAnotherReplica \
  define_mutation take-over-after-voting Election \
  'vote.epoch() > state.getEpoch()' 'true'
define_mutation compare-journals-by-position-only JournalEnd \
  'lastEpoch == other.lastEpoch' 'true'
define_mutation trust-the-disk-at-start ReplicaState \
  'role = ReplicaRole.RECOVERING;' 'role = ReplicaRole.BACKUP;'
define_mutation recover-before-catching-up BackupRole \
  'recoveryPosition = candidate' 'recoveryPosition = 0 * candidate'
test=gateway.forwarding.QueueLimitTest#shouldRefuseAtOnceWhileTheOnlyBackupCannotFinishItsRecovery \
  define_mutation recover-from-one-answer BackupRole \
  '!isEpochConfirmed()' 'false'
define_mutation never-step-down PrimaryRole \
  'stepDown("no backup is reachable");' ''
define_mutation win-a-cold-election-with-two-votes Election \
  'round.cold ? 2 : 1' '1' \
  --in ColdElectionGuard \
  '!peerSet.getPeers().stream().allMatch(Peer::hasAnswered)' 'false' \
  'peerSet.getPeers().stream().map(Peer::getStatus)' \
  'peerSet.getPeers().stream().filter(Peer::hasAnswered).map(Peer::getStatus)'

# Restarts and rollbacks
test=replication.consensus.RestartAvailabilityTest#shouldResumeAfterCleanStopsWhileAnotherReplicaIsDown \
  define_mutation recover-after-a-clean-stop ReplicaProtocol \
  'cleanRestart.returnFinalState(peer);' ''
test=replication.consensus.RestartAvailabilityTest#shouldNotResumeAfterACleanStopWithAnOldDisk \
  define_mutation resume-with-an-old-disk CleanRestart \
  'if (!hasSameJournal)' 'if (false)'
test=replication.consensus.RestartAvailabilityTest#shouldNotResumeTwiceFromTheImageOfOneCleanStop \
  define_mutation return-a-final-state-twice CleanRestart \
  'finalStatesByPeer.remove(peer)' 'finalStatesByPeer.get(peer)'
test=ReplicationScenarioTest#shouldNotElectAReplicaThatLostItsTailWhileTheFullCopyIsPaused \
  define_mutation vote-as-the-proxy-of-a-silent-peer Election \
  'canVoteAsProxyFor(candidate, request));' 'state.isRecovering());'
test=replication.consensus.RestartAvailabilityTest#shouldNotVoteAsAProxyForAJournalThatIsBehindTheOtherPeers \
  define_mutation vote-as-a-proxy-for-a-shorter-journal Election \
  '!status.journalEnd().isAfter(candidateEnd)' 'true'
test=replication.consensus.RestartAvailabilityTest#shouldElectAnotherPrimaryWhileTheStartRecordOfTheFirstStalls \
  define_mutation stay-primary-with-a-stalled-start-record Storage \
  '|| startRecord.isStalled(nowNs)' ''
test=replication.consensus.RollbackTest \
  define_mutation keep-a-seen-entry-from-the-primary ReplicaProtocol \
  'rollbackDetector.sendUnconfirmedEntry(connection);' ''

# Storage
test=replication.storage.ReplacedFileTest#shouldRebuildWhenTheCurrentOutputSegmentIsDeleted \
  define_mutation write-to-an-unlinked-segment CurrentSegment \
  'file.isUnlinked()' 'false'
test=replication.log.OutputLogTest \
  define_mutation pad-over-later-output OutputLog \
  'WriteMode.DIRECT' 'WriteMode.DIRECT_PADDED'
test=replication.log.OutputLogTest#shouldCacheEveryDeferredRecordAndFreeTheMemoryAfterTheSurge \
  define_mutation recycle-unwritten-output GrowableCache \
  'Math.max(writtenPosition, endPosition - getCapacity())' 'endPosition'
test=replication.log.OutputLogTest#shouldWriteDespiteSlowSyncsBeforeTheBacklogIsFull \
  define_mutation defer-output-without-a-limit OutputLog \
  'backlog > maxDeferredBacklog' 'false'
test=replication.log.JournalTest#shouldRefuseAReceivedEntryThatIsDamaged \
  define_mutation ignore-record-checksums RecordBuffer \
  'return (int) crc.getValue();' 'return 0;'
define_mutation never-backfill-history LogRepairer \
  '!fetcher.tryStartRun(position, limitPosition)' '(verifiedPosition = limitPosition) < 0'

# Trading days
define_mutation start-each-day-cold Replica \
  'conditions.startsRecovered(options)' 'false'
test=replication.storage.NextDayTest#shouldNotOpenADayWithAReplicaThatWasRecovering \
  define_mutation enter-a-day-recovered-after-recovering Replica \
  'state.isRecovering() ? Optional.empty()' 'false ? Optional.empty()'
test=replication.storage.NextDayTest#shouldNotStayRecoveredWhenItStartsTheSameDayAgain \
  define_mutation stay-recovered-on-the-same-day StartConditions \
  'previous.day().precedes(options.day())' 'true'
test=replication.storage.NextDayTest#shouldNotStayRecoveredAsAnotherGeneration \
  define_mutation stay-recovered-as-another-generation StartConditions \
  'previous.getOwnGeneration() == options.getOwnGeneration()' 'true'
test=replication.StartConditionsTest#shouldStayRecoveredOnlyAsTheSameReplicaOfTheSameSet \
  define_mutation stay-recovered-in-another-replica-set StartConditions \
  'previous.setName().equals(options.setName())' 'true'
define_mutation delete-a-day-before-its-copy-is-durable DataRollover \
  'target.syncDirectory();' ''
test=replication.storage.NextDayTest#shouldKeepThePreviousDayThroughAPowerLossAtEachStepOfARolloverToAnotherDevice \
  define_mutation copy-a-day-without-a-sync DataRollover \
  'copy.sync();' ''

# Identity
define_mutation accept-foreign-data DataIdentity \
  '!equals(expected)' 'false'
define_mutation accept-another-partition DataIdentity \
  '!equals(expected)' '!day.equals(expected.day)'
define_mutation refuse-an-earlier-day DataDirectory \
  'stored.day().precedes(expected.day())' 'false'
test=replication.storage.ForeignDataTest#shouldNotBeginTheDayAgainOnThreeEmptyDisks \
  define_mutation forget-that-the-day-has-begun StartRecord \
  'hadStarted || writeStarted' 'writeStarted'
test=replication.storage.ForeignDataTest#shouldServeNothingUntilTheStartOfTheDayIsRecorded \
  define_mutation serve-before-the-start-is-recorded StartRecord \
  'return durable;' 'return true;'
test=replication.storage.ForeignDataTest#shouldElectNoPrimaryWhoseJournalEndsBeforeARecordedSavedPosition \
  define_mutation elect-a-journal-short-of-a-saved-position ColdElectionGuard \
  '|| savedPosition > ownEnd.position()' ''
test=replication.storage.ForeignDataTest#shouldNotFollowACopyThatHasTheSameEpochWithOtherEntries \
  define_mutation follow-without-comparing-checksums TruncationGuard \
  '!storage.getJournal().getIndex().matchesFirstChecksum(epoch, primaryChecksum)' 'false'
test=replication.storage.ForeignDataTest#shouldNotTruncateBelowTheRecordedSavedPositionForACopy \
  define_mutation truncate-recorded-entries TruncationGuard \
  'position < savedPosition' 'false'
test=replication.storage.ForeignDataTest#shouldNotTruncateAnEpochWithInputsAlthoughNothingIsRecorded \
  define_mutation truncate-an-epoch-with-inputs TruncationGuard \
  'entry.getPayloadLength() > 0' 'false'
define_mutation record-unsaved-entries-as-saved Storage \
  'Math.min(savedPosition, syncer.getSyncedPosition())' 'syncer.getSyncedPosition()'
test=replication.storage.ForeignDataTest#shouldRefuseASingleForeignSegment \
  define_mutation accept-a-foreign-segment DataDirectory \
  'segments.requireIdentity(identity);' ''
test=replication.storage.ForeignDataTest#shouldRefuseAForeignSnapshot \
  define_mutation accept-a-foreign-snapshot SnapshotStore \
  'identity != null && header.identity().isPresent()' 'false'
test=replication.storage.ForeignDataTest#shouldNotBeginTheDayAgainOnThreeEmptyDisks \
  define_mutation skip-the-sync-of-the-start-record StartRecord \
  'file.sync();' ''
test=replication.storage.ForeignDataTest#shouldKeepTheUnsavedEntriesThatItRemoves \
  define_mutation discard-removed-entries TruncationGuard \
  'file.write(ByteBuffer.wrap(bytes), entry.getPosition() - position);' ''

# Histories
test=replication.storage.ForeignDataTest#shouldNotElectACloneOfAWholeMachine \
  define_mutation elect-an-unknown-history ColdElectionGuard \
  'status.hasRecordedHistory(chain.getLastId())' 'true'
test=replication.storage.ForeignDataTest#shouldElectAJournalWhoseLastHistoryThePeersKnowOnlyFromTheirVotes \
  define_mutation forget-the-voted-history ReplicaState \
  'votedHistoryId = historyId;' ''
test=replication.storage.ForeignDataTest#shouldElectAJournalWhoseLastHistoryPrecedesSeveralInterruptedColdStarts \
  define_mutation forget-earlier-parent-histories ReplicaState \
  '.limit(MAX_PARENT_COUNT)' '.limit(1)'
test=replication.storage.NextDayTest#shouldResumeADayOfTwoReplicasAfterDamageToTheJournalAndTheVoteOfOne \
  define_mutation refuse-a-first-history-after-damage ColdElectionGuard \
  'status.hasNoJournalOrVote()' 'false'
test=replication.consensus.RollbackTest#shouldHaltWhateverTheEpochOfTheLostEntry \
  define_mutation ignore-the-history-of-a-seen-entry SavedEntry \
  'index.getHistoryChain().getIdAt(end.lastEpoch()) == getHistoryId()' 'true'
test=replication.recovery.ForkPositionTest#shouldProposeTheEndOfTheBackupIfTwoColdStartsPrecedeTheNumberOfTheLostEpoch \
  define_mutation propose-entries-after-a-fork RecoveryEvidence \
  'fork -> !includesFork' 'fork -> false'
test=replication.metadata.ValueFileTest#shouldNotChangeTheLengthOfAnEarlierReleasesFileWithAnUnsyncedWrite \
  define_mutation grow-a-value-file-in-place ValueFile \
  'bytes.limit() < SECTOR_LENGTH' 'false'
test=replication.recovery.RecoveryTest#shouldElectNoPrimaryIfOneOfTwoEmptiedReplicasIsRestoredFromABackup \
  define_mutation take-a-restored-journal-for-a-lagging-one ExternalSavedEnd \
  'startRecord.hasStarted() ?' 'false ?'
test=replication.recovery.RecoveryEvidenceTest#shouldOfferEverySavedEntryOfTheOnlyJournalAsItsTail \
  define_mutation offer-no-undecidable-tail RecoveryEvidence \
  ': findValidPosition(journal);' ': findSavedPosition(journal);'

# Overload
test=gateway.forwarding.QueueLimitTest#shouldRefuseAtOnceWhileNoBackupIsRunning \
  define_mutation sequence-orders-without-a-backup Replica \
  'peer.isAlive(loop.getNowNs()) && !peer.hasRole(ReplicaRole.RECOVERING)' 'true'
test=gateway.forwarding.QueueLimitTest#shouldRefuseAtOnceWhileTheOnlyBackupCannotFinishItsRecovery \
  define_mutation count-a-recovering-replica-as-a-backup Replica \
  '&& !peer.hasRole(ReplicaRole.RECOVERING)' ''

# Bugs that the simulator has found
test=ReplicationScenarioTest#shouldReconcileJournalsThatEachHaveAnEpochThatTheOtherLacks \
  define_mutation truncate-inside-an-entry BackupRole \
  'ownEnd.lastEpoch() == response.commonEpoch()' 'true' \
  'response.result() != FollowResult.TRUNCATE && prefixLimitPosition' 'prefixLimitPosition'
test=ReplicationScenarioTest#shouldStopAPrimaryThatCannotReadAnEntryThatOnlyItHas \
  define_mutation wait-for-the-repair-of-an-unsaved-entry LogRepairer \
  'throw Journal.createDamageException(damagedPosition);' ''
test=ReplicationScenarioTest#shouldKeepAllReportsWhenBothBackupsInstallSnapshotsAndThePrimaryIsLost \
  define_mutation install-a-snapshot-before-deriving-reports SnapshotTransfer \
  '!storage.isIdle()' '!storage.getSyncer().isIdle()' \
  --in BackupRole \
  'state.advanceSavedPosition(journal.getEndPosition());' ''

# Followers
define_mutation publish-unsaved-entries FollowerServer \
  'replica::getSavedPosition' 'replica::getEndPosition'
test=replication.backup.BackupTest#shouldCopyASnapshotAndEveryCommittedEntryDurablyAndStopTheShardsFirst \
  define_mutation back-up-a-shard-ahead-of-its-partition ClusterBackup \
  'List.of(fixShards, partitions)' 'List.of(partitions, fixShards)'
test=replication.consensus.StandbyTest#shouldSetAsideEntriesThatARecoveryOfTheActiveSiteHasVoided \
  define_mutation keep-a-standbys-void-entries StandbyReplica \
  'loop.execute(StandbyReplica.this::stopFollowing);' ''

# History
test=replication.consensus.EarlyReadinessTest#shouldServeButNotBeReadyWithoutTheHistory \
  define_mutation be-ready-without-the-history Replica \
  '&& hasHistory();' ';'
test=replication.repair.StaleEntryTest \
  define_mutation accept-entries-of-any-epoch RecordBuffer \
  '!epochs.excludesRecord(record)' 'true'
test=replication.repair.StaleEntryTest#shouldRepairAndNeverReadTheOutputOfAnotherHistory \
  define_mutation accept-output-of-any-history OutputEpochs \
  'entry.getEpoch() != lastEpoch' 'false'
test=replication.recovery.RecoveryFromSnapshotTest#shouldNotCountTheSnapshotOfAReplicaThatLacksAnOlderSegment \
  define_mutation recover-from-a-snapshot-without-history StoredLogs \
  'return position == endPosition;' 'return true;'

test=replication.consensus.RestartAvailabilityTest#shouldElectTheCurrentReplicaAtOnceIfOnlyOneThatStillReplaysHasTheLastEntry \
  define_mutation stay-primary-while-replaying ReplicaProtocol \
  'handover.startIfReplaying();' ''

# The primary's share of matching
test=gateway.forwarding.OverloadDelayTest#shouldDrainTheBacklogOfAPrimaryThatSendsReports \
  define_mutation apply-one-slice-at-the-primary ReplicaProtocol \
  'applier.getPosition() < endPosition' 'false'
test=gateway.forwarding.OverloadDelayTest#shouldApplySeveralSlicesPerIterationOnABackup \
  define_mutation apply-one-slice-at-a-backup ReplicaProtocol \
  'applier.getPosition() < endPosition' 'state.isPrimary() && applier.getPosition() < endPosition'
test=partition.ReplicaNodeTest#shouldSendABurstBeforeLoggingItsReports \
  define_mutation snapshot-without-the-deferred-output Snapshotter \
  'applier.getStateMachine().appendDeferredOutput();' ''
test=gateway.forwarding.OverloadDelayTest#shouldMatchMorePerIterationWhenThePrimarysBacklogIsLarger \
  define_mutation ignore-the-backlog-of-a-lagging-primary ReplicaProtocol \
  'backlogLength / LAGGING_BACKLOG_DIVISOR' '0'
test=gateway.forwarding.OverloadDelayTest#shouldMatchMorePerIterationWhenThePrimarysBacklogIsLarger \
  define_mutation ignore-the-backlog-of-a-replying-primary ReplicaProtocol \
  'backlogLength / BACKLOG_DIVISOR' '0'
test=gateway.forwarding.OverloadDelayTest#shouldSequenceTheBacklogOfAPausedPrimaryBeforeMatchingIt \
  define_mutation apply-two-slices-at-the-primary ReplicaProtocol \
  'workCount += applySavedEntries();' \
  'workCount += storage.applyUpTo(state.getSavedPosition()) + storage.applyUpTo(state.getSavedPosition());'
test=simulator.site.PromotionLossTest#shouldPrintTheLossAfterTwoOldReplicasHaveLostTheirDisks \
  define_mutation trust-the-answer-of-an-emptied-replica JournalEvidence \
  'doubtfulCount >= 2' 'false'
test=simulator.site.BackupScenarioTest \
  define_mutation restore-without-syncing-the-copies StoredLogs \
  'output.sync();' ''
test=simulator.site.PromotionScenarioTest#shouldKeepTheOpenOrdersThatAnInterruptedPromotionWouldHaveCanceled \
  define_mutation apply-the-fork-of-an-abandoned-promotion PreparedFork \
  'generation == site.generation() && site.wasActive()' 'true'
