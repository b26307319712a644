# The bugs that check-mutations plants, one at a time. docs/simulator.md explains when to name a test.
# [test=[PACKAGE.]CLASS[#METHOD]] define_mutation NAME CLASS SEARCH REPLACEMENT [[--in CLASS] SEARCH REPLACEMENT]...

# Saving entries
define_mutation acknowledge-from-one-copy PrimaryRole \
  'Math.min(storedPosition,' 'Math.max(storedPosition,'
define_mutation count-one-backup-as-two PrimaryRole \
  'Math.min(firstPosition, secondPosition)' 'Math.max(firstPosition, secondPosition)'
define_mutation announce-an-unsynced-copy PrimaryRole \
  'Math.max(storedPosition, state.getSavedPosition())' 'journal.getEndPosition()'
test=StalledDiskScenarioTest#shouldAcknowledgeWithoutAGapWhileThePrimarysWritesBlock \
  define_mutation wait-for-the-primarys-disk PrimaryRole \
  'Math.max(backupsPosition,' 'Math.max(0,'
define_mutation answer-a-recovery-with-the-synced-end ReplicaProtocol \
  'JournalEnd end = storage.getJournalEnd();' 'JournalEnd end = storage.getSyncer().getSyncedEnd();'
test=ReplicationScenarioTest#shouldNotVoteForAJournalThatLacksAnUnsyncedSavedEntry \
  define_mutation vote-by-the-synced-end Election \
  '.compareTo(storage.getJournalEnd())' '.compareTo(storage.getSyncer().getSyncedEnd())'
define_mutation overwrite-the-unwritten-backlog Journal \
  'getWrittenPosition() > maxBacklog;' 'getWrittenPosition() < 0;'
test=replication.DiskFaultTest#shouldNotCountEntriesThatAFailedSyncLeftInThePageCache \
  define_mutation trust-the-page-cache-after-a-failed-sync Journal \
  'rewriteEntries(durablePosition);' ''
define_mutation vote-before-the-epoch-is-synced Election \
  'granted && phase == VotePhase.VOTE' 'false'
define_mutation win-before-the-epoch-is-synced Election \
  'state.runWhenStored(() -> countVotes(round, voter));' 'countVotes(round, voter);'
test=ReplicationScenarioTest#shouldNotApplyEntriesOfAnOlderEpochBeforeTheFirstEntryOfTheNewOneIsSaved \
  define_mutation count-older-epochs-as-saved JournalIndex \
  'epoch == lastEpoch && position > lastEpochPosition' 'true'
test=ReplicationScenarioTest#shouldKeepNewlyCreatedSegmentsThroughAPowerLossOnceTheyAreSynced \
  define_mutation skip-the-directory-sync SegmentFiles \
  'directory.getDisk().syncDirectory();' ''
define_mutation count-unsynced-copy-in-sync-mode JournalSyncer \
  'return syncBeforeAck ? getSyncedPosition()' 'return false ? getSyncedPosition()'
test=ReplicationScenarioTest#shouldNeverRemoveASavedEntryWhileARestartedBackupRecovers \
  define_mutation truncate-to-commit-position BackupRole \
  'primary = candidate;' 'if (!storage.getSyncer().isIdle()) { return; }
   primary = candidate;
   long commitPosition = Math.max(state.getSavedPosition(), storage.getApplier().getPosition());
   if (commitPosition < journal.getEndPosition()) { storage.getSyncer().truncateJournal(commitPosition); }'
test=ReplicationScenarioTest#shouldNotCountAnAcknowledgementFromAnEarlierEpochOfTheSamePrimary \
  define_mutation keep-acknowledgements-of-an-older-epoch PrimaryRole \
  'Arrays.fill(acknowledgedPositions, 0);' ''
test=replication.SlowDiskTest#shouldStepDownWithoutAWriteWhenTheBacklogIsFull \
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
test=gateway.QueueLimitTest#shouldRefuseAtOnceWhileTheOnlyBackupCannotFinishItsRecovery \
  define_mutation recover-from-one-answer BackupRole \
  '!isEpochConfirmed()' 'false'
define_mutation never-step-down PrimaryRole \
  'stepDown("no backup is reachable");' ''
define_mutation win-a-cold-election-with-two-votes Election \
  'round.cold ? 2 : 1' '1' \
  '!peerSet.getPeers().stream().allMatch(Peer::hasAnswered)' 'false' \
  'peerSet.getPeers().stream().map(Peer::getStatus)' \
  'peerSet.getPeers().stream().filter(Peer::hasAnswered).map(Peer::getStatus)'

# Restarts and rollbacks
test=replication.RestartAvailabilityTest#shouldResumeAfterCleanStopsWhileAnotherReplicaIsDown \
  define_mutation recover-after-a-clean-stop ReplicaProtocol \
  'cleanRestart.returnFinalState(peer);' ''
test=replication.RestartAvailabilityTest#shouldNotResumeAfterACleanStopWithAnOldDisk \
  define_mutation resume-with-an-old-disk CleanRestart \
  'if (!hasSameJournal)' 'if (false)'
test=replication.RestartAvailabilityTest#shouldNotResumeTwiceFromTheImageOfOneCleanStop \
  define_mutation return-a-final-state-twice CleanRestart \
  'finalStatesByPeer.remove(peer)' 'finalStatesByPeer.get(peer)'
test=ReplicationScenarioTest#shouldNotElectAReplicaThatLostItsTailWhileTheFullCopyIsPaused \
  define_mutation vote-as-the-proxy-of-a-silent-peer Election \
  'canVoteAsProxyFor(candidate, request));' 'state.isRecovering());'
test=replication.RestartAvailabilityTest#shouldNotVoteAsAProxyForAJournalThatIsBehindTheOtherPeers \
  define_mutation vote-as-a-proxy-for-a-shorter-journal Election \
  '!status.journalEnd().isAfter(candidateEnd)' 'true'
test=replication.RestartAvailabilityTest#shouldElectAnotherPrimaryWhileTheStartRecordOfTheFirstStalls \
  define_mutation stay-primary-with-a-stalled-start-record Storage \
  '|| startRecord.isStalled(nowNs)' ''
test=replication.RollbackTest \
  define_mutation keep-a-seen-entry-from-the-primary ReplicaProtocol \
  'rollbackDetector.onStatus(status);' ''

# Storage
test=replication.ReplacedFileTest#shouldRebuildWhenTheCurrentOutputSegmentIsDeleted \
  define_mutation write-to-an-unlinked-segment CurrentSegment \
  'file.isUnlinked()' 'false'
define_mutation ignore-record-checksums RecordBuffer \
  'return (int) crc.getValue();' 'return 0;'
define_mutation never-backfill-history LogRepairer \
  'verifiedPosition += length;' 'verifiedPosition = limitPosition; if (true) { return; }'

# Trading days
define_mutation start-each-day-cold Replica \
  'conditions.startsRecovered(options)' 'false'
test=replication.NextDayTest#shouldNotOpenADayWithAReplicaThatWasRecovering \
  define_mutation enter-a-day-recovered-after-recovering Replica \
  'state.isRecovering() ? Optional.empty()' 'false ? Optional.empty()'
test=replication.NextDayTest#shouldNotStayRecoveredWhenItStartsTheSameDayAgain \
  define_mutation stay-recovered-on-the-same-day StartConditions \
  'previous.day().precedes(options.day())' 'true'
test=replication.NextDayTest#shouldNotStayRecoveredAsAnotherGeneration \
  define_mutation stay-recovered-as-another-generation StartConditions \
  'previous.getOwnGeneration() == options.getOwnGeneration()' 'true'
test=replication.StartConditionsTest#shouldStayRecoveredOnlyAsTheSameReplicaOfTheSameSet \
  define_mutation stay-recovered-in-another-replica-set StartConditions \
  'previous.setName().equals(options.setName())' 'true'
define_mutation connect-across-days NodeIdentity \
  'day.equals(other.day)' 'true'
define_mutation delete-a-day-before-its-copy-is-durable DataRollover \
  'target.syncDirectory();' ''
test=replication.NextDayTest#shouldKeepThePreviousDayThroughAPowerLossAtEachStepOfARolloverToAnotherDevice \
  define_mutation copy-a-day-without-a-sync DataRollover \
  'copy.sync();' ''

# Identity
define_mutation accept-foreign-data DataIdentity \
  '!equals(expected)' 'false'
define_mutation accept-another-partition DataIdentity \
  '!equals(expected)' '!day.equals(expected.day)'
define_mutation refuse-an-earlier-day DataDirectory \
  'stored.day().precedes(expected.day())' 'false'
test=replication.ForeignDataTest#shouldNotBeginTheDayAgainOnThreeEmptyDisks \
  define_mutation forget-that-the-day-has-begun StartRecord \
  'hadStarted || writeStarted' 'writeStarted'
test=replication.ForeignDataTest#shouldServeNothingUntilTheStartOfTheDayIsRecorded \
  define_mutation serve-before-the-start-is-recorded StartRecord \
  'return durable;' 'return true;'
test=replication.ForeignDataTest#shouldElectNoPrimaryWhoseJournalEndsBeforeARecordedSavedPosition \
  define_mutation elect-a-journal-short-of-a-saved-position Election \
  '|| savedPosition > ownEnd.position()' ''
test=replication.ForeignDataTest#shouldNotFollowACopyThatHasTheSameEpochWithOtherEntries \
  define_mutation follow-without-comparing-checksums TruncationGuard \
  '!storage.getJournal().getIndex().matchesFirstChecksum(epoch, primaryChecksum)' 'false'
test=replication.ForeignDataTest#shouldNotTruncateBelowTheRecordedSavedPositionForACopy \
  define_mutation truncate-recorded-entries TruncationGuard \
  'position < savedPosition' 'false'
test=replication.ForeignDataTest#shouldNotTruncateAnEpochWithInputsAlthoughNothingIsRecorded \
  define_mutation truncate-an-epoch-with-inputs TruncationGuard \
  'entry.getPayloadLength() > 0' 'false'
define_mutation record-unsaved-entries-as-saved Storage \
  'Math.min(savedPosition, syncer.getSyncedPosition())' 'syncer.getSyncedPosition()'
test=replication.ForeignDataTest#shouldRefuseASingleForeignSegment \
  define_mutation accept-a-foreign-segment DataDirectory \
  'segments.requireIdentity(identity);' ''
test=replication.ForeignDataTest#shouldRefuseAForeignSnapshot \
  define_mutation accept-a-foreign-snapshot SnapshotStore \
  'identity != null && header.identity().isPresent()' 'false'
test=testsupport.HandshakeTest#shouldRefuseANodeOfAnotherDayOrReplicaSetByName \
  define_mutation connect-across-replica-sets NodeIdentity \
  'replicaSet.equals(other.replicaSet)' 'true'
test=replication.NextDayTest#shouldGiveTheDirectoryOfARedatedDayToTheLaterDayOfThatDate \
  define_mutation order-days-by-date ClusterDay \
  'dayCounter < other.dayCounter' 'tradingDay < other.tradingDay'
test=replication.ForeignDataTest#shouldNotBeginTheDayAgainOnThreeEmptyDisks \
  define_mutation skip-the-sync-of-the-start-record StartRecord \
  'file.sync();' ''
test=replication.ForeignDataTest#shouldKeepTheUnsavedEntriesThatItRemoves \
  define_mutation discard-removed-entries TruncationGuard \
  'file.write(ByteBuffer.wrap(bytes), entry.getPosition() - position);' ''

# Sessions and retries
define_mutation no-login-fence RequestQueue \
  '|| !session.isCurrentLogin(request.loginNumber)' ''
define_mutation no-order-id-deduplication RequestQueue \
  'session.highestOrderId = request.orderId;' ''
define_mutation no-resend-after-failover PartitionClient \
  'window.resendAll(link);' ''
define_mutation journal-resent-inputs-again Sequencer \
  'linkSequence <= link.linkSequence' 'false' \
  'linkSequence != link.linkSequence + 1' 'false'
define_mutation busy-for-a-possibly-effective-id SessionRoute \
  'isUnusedId(request, knownDuplicate) &&' ''
define_mutation forward-a-retry-of-a-busy-id RequestRouter \
  'Booleans.encode(knownDuplicate)' 'Booleans.encode(false)'
test=gateway.GatewayRefusalTest#shouldNotResendARepeatOfAnIdWhoseRefusalWasNeverSaved \
  define_mutation resend-an-id-that-got-busy RetryQueue \
  '&& repeats.refused' '&& false'
define_mutation skip-missed-reports ReportStream \
  'reportSequence == nextSequence' 'reportSequence >= nextSequence'

# Cancels and limits
define_mutation cancel-keeps-the-mark RequestQueue \
  'session.raiseMark(request.highestSentOrderId);
        if (isDuplicate) {
            reports.reportRefused(session, request, ReportType.DUPLICATE, Reason.NONE);
        } else' 'if (isDuplicate) { reports.reportRefused(session, request, ReportType.DUPLICATE, Reason.NONE); } else'
test=matching.CancelFinalityTest#shouldNotRaiseTheMarkToTheTargetOfACancel \
  define_mutation cancel-raises-the-mark-to-its-target RequestQueue \
  'matcher.cancelOrder(session, request);' \
  'session.raiseMark(request.firstOrderId); matcher.cancelOrder(session, request);'
test=matching.CancelFinalityTest#shouldUseUpTheIdsUpToThatOfAMassCancel \
  define_mutation mass-cancel-keeps-the-mark RequestQueue \
  'session.raiseMark(request.orderId);' ''
test=gateway.QueueLimitTest#shouldNotLetARefusedOrderTakeEffectAfterItsCancelIsAnswered \
  define_mutation forget-the-ids-of-refused-orders RequestRouter \
  'Math.max(message.highestSentOrderId(), highestSentOrderIds[partition])' 'message.highestSentOrderId()'
test=gateway.ClientLibraryTest#shouldNotTradeARetryOfAnOrderThatItsCancelHasWithdrawn \
  define_mutation ignore-the-members-highest-sent-id RequestRouter \
  'Math.max(message.highestSentOrderId(), highestSentOrderIds[partition])' 'highestSentOrderIds[partition]'
test=fix.FailoverTest#shouldMassCancelBeforeTheReplayOfAShardWithAnEarlierClock \
  define_mutation send-a-fix-mass-cancel-without-its-login NativeLink \
  '.firstLoginNumber(firstLoginNumber)' '.firstLoginNumber(0)'
test=matching.CancelFinalityTest#shouldAnswerAnExpiredOrderWithBusyAndUseUpItsId \
  define_mutation expired-order-keeps-the-mark RequestQueue \
  'session.highestOrderId = request.orderId;' \
  'if (!request.isExpired) { session.highestOrderId = request.orderId; }'
test=matching.CancelFinalityTest#shouldAnswerAnExpiredOrderWithBusyAndUseUpItsId \
  define_mutation busy-for-an-expired-duplicate RequestQueue \
  'if (!hasNewOrderId(session, request)) {' 'if (!hasNewOrderId(session, request) && !request.isExpired) {'
define_mutation match-expired-orders RequestQueue \
  'request.isExpired' 'false'
define_mutation mass-cancel-needs-a-new-id RequestQueue \
  'request.firstLoginNumber == 0 &&' ''
define_mutation retried-mass-cancel-reaches-later-orders LoginHistory \
  'index == marks.size() ? currentMark' 'true ? currentMark'
define_mutation trade-with-covered-orders Matcher \
  '|| state.hasCoveredOrders()' ''
test=matching.CancelFinalityTest#shouldNotTradeWithOrdersThatAKillSwitchHasYetToRemove \
  define_mutation trade-after-a-kill-switch MassCancelQueue \
  'massCancels.add(massCancel);' \
  'massCancels.add(massCancel); if (massCancel.orderId == 0) { return; }'
test=matching.CancelFinalityTest#shouldAnswerBusyWithoutAnyEffectIfTooManyCoveredOrdersAreInTheWay \
  define_mutation remove-covered-orders-without-a-limit Matcher \
  'preview.coveredCount > maxCount ||' ''
define_mutation replace-a-covered-order Matcher \
  'if (removeIfCovered(request, handle))' 'if (false)'
test=matching.CancelFinalityTest#shouldShareTheStepsEquallyBetweenSessions \
  define_mutation finish-the-oldest-mass-cancel-first MassCanceler \
  'isRoundRobin = state.rules.hasImmediateMassCancels();' 'isRoundRobin = state.cancelingSessions.size() == 1;'
define_mutation sweep-without-a-limit Matcher \
  'visitedCount == state.rules.maxSweepOrders()' 'false'
define_mutation never-charge-sweeps RequestQueue \
  'sweepMeter.chargeSession(session);' ''
define_mutation lose-the-sweep-debt-in-a-snapshot SnapshotCodec \
  'session.sweepDebt.read(input);' 'new SweepDebt(1).read(input);'
define_mutation no-sweep-debt-of-the-partition SweepMeter \
  'state.sweepDebt.addOrders(chargedCount,' 'state.sweepDebt.addOrders(0,'
define_mutation no-total-order-limit MarketState \
  '- orderIndex.getOrderCount();' ';'

# Client library
test=gateway.ClientLibraryTest#shouldWithdrawUnsentOrdersThatAreCanceledOrOld \
  define_mutation send-old-orders StaleOrders \
  'getCreationNs() - minCreationNs < 0' 'getCreationNs() == Long.MIN_VALUE'
test=gateway.ClientLibraryTest#shouldWithdrawUnsentOrdersThatAreCanceledOrOld \
  define_mutation send-canceled-orders StaleOrders \
  'canceledOrderIds.add(request.firstOrderId());' ''
test=gateway.ClientLibraryTest#shouldWithdrawUnsentOrdersThatAreCanceledOrOld \
  define_mutation send-orders-of-a-mass-canceled-symbol StaleOrders \
  '|| canceledSymbols.contains(request.symbol())' ''
test=gateway.ClientLibraryTest#shouldWithdrawAnOrderThatIsCanceledJustBeforeTheLogin \
  define_mutation send-orders-before-a-mass-cancel-of-all StaleOrders \
  '|| canceledSymbols.contains(Symbols.ALL)' ''
test=gateway.ClientLibraryTest#shouldWithdrawUnsentOrdersThatAreCanceledOrOld \
  define_mutation send-the-replace-of-a-canceled-order StaleOrders \
  ': request.firstOrderId();' ': request.orderId();'
test=gateway.ClientLibraryTest#shouldNotTradeAnOrderThatWasSentToADeadGatewayOnceItIsCanceledOrOld \
  define_mutation resend-a-stale-order-as-new RetryQueue \
  'encoder.queuedUs(OrderRequestEncoder.queuedUsMaxValue());' ''
test=gateway.ClientLibraryTest#shouldNotTradeAnOrderThatWasSentToADeadGatewayOnceItIsCanceledOrOld \
  define_mutation withdraw-an-order-that-was-sent RetryQueue \
  'isStale && request.requestId() >= firstUnsentRequestId' 'isStale'
test=gateway.ClientLibraryTest#shouldNotTradeARetryOfAnOrderThatItsCancelHasWithdrawn \
  define_mutation cancel-without-the-highest-sent-id RetryQueue \
  'encoder.highestSentOrderId(stored.getHighestOrderId());' ''
test=gateway.ClientLibraryTest#shouldAcceptAnOrderThatFollowsACancelWhileBothAwaitTheLogin \
  define_mutation resend-a-cancel-with-a-later-highest-id RetryQueue \
  'highestSentOrderId(stored.getHighestOrderId())' 'highestSentOrderId(highestOrderId)'
test=gateway.ClientLibraryTest#shouldMassCancelInAPartitionWhoseMarkIsUnknown \
  define_mutation mass-cancel-without-its-login RetryQueue \
  'encoder.firstLoginNumber(-massCancel.firstLoginNumber);' ''
test=gateway.ClientLibraryTest#shouldNotCancelLaterOrdersWhenTheLibraryResendsAMassCancel \
  define_mutation resend-a-mass-cancel-with-a-later-login RetryQueue \
  'massCancel.firstLoginNumber == 0' 'true'

# Overload
define_mutation refuse-cancels PendingInputQueue \
  'Requests.isCancel(' 'java.util.Objects.isNull('
define_mutation sequence-old-orders InputReceiver \
  'queuedUs > MarketRules.MAX_QUEUED_US' 'false'
test=gateway.QueueLimitTest#shouldRefuseAnOrderButNoCancelFromTheSocketOfAPausedGateway \
  define_mutation ignore-the-wait-in-a-members-socket MemberConnection \
  'Math.min(connection.getArrivalNs(),' 'Math.min(loop.getNowNs(),'
test=gateway.QueueLimitTest#shouldRefuseOnlyTheOldOrdersFromTheSocketOfAPausedPrimary \
  define_mutation ignore-the-wait-in-the-primarys-socket InputReceiver \
  'expectedArrivalNs = time.expectedArrivalNs();' ''
test=gateway.CancelFloodTest#shouldNotAgeOtherMembersOrdersWhileReadingAFlood \
  define_mutation read-a-flood-without-a-quota MemberConnection \
  'connection.enableReadQuota();' ''
define_mutation forget-the-age-of-a-resent-order InputWindow \
  'batchStartNs - buffer.getLong(slotOffset + ARRIVAL_OFFSET)' '0'
test=gateway.QueueLimitTest#shouldAddTheWaitsOfAllStages \
  define_mutation ignore-the-wait-that-a-member-states RequestRouter \
  'MICROSECONDS.toNanos(message.queuedUs())' '0'
test=gateway.OverloadTest#shouldRefuseOrdersButHoldCancelsWhileAPartitionIsDown \
  define_mutation hold-orders-without-a-limit SessionRoute \
  'pendingInputs.expireOrders(loop.getNowNs() - maxQueuedNs, expiryHandler);' ''
test=gateway.SlowNetworkTest#shouldNeitherRefuseOrdersNorElectBecauseOfDistance \
  define_mutation count-the-wire-as-waiting LinkProber \
  '+ getPathDelayNs()' ''
test=ReplicationScenarioTest#shouldExpireAnOrderOfAGatewayThatHasNotHeardOfTheStall \
  define_mutation sequence-orders-in-a-stall InputReceiver \
  '|| refusesOrders' ''
test=gateway.QueueLimitTest#shouldRefuseAtOnceAtAnIdleGatewayWhileTheEntryOfAnotherIsOverdue \
  define_mutation ignore-an-overdue-entry StallDetector \
  'entries.isOverdue(nowNs) ||' '' \
  'entries.getQueueDelayNs(nowNs) > 2 * QueueDelayController.MAX_QUEUED_NS ||' ''
test=gateway.QueueLimitTest#shouldRefuseAtOnceWhileNoBackupIsRunning \
  define_mutation sequence-orders-without-a-backup Replica \
  'peer.isAlive(loop.getNowNs()) && !peer.hasRole(ReplicaRole.RECOVERING)' 'true'
test=gateway.QueueLimitTest#shouldRefuseAtOnceWhileTheOnlyBackupCannotFinishItsRecovery \
  define_mutation count-a-recovering-replica-as-a-backup Replica \
  '&& !peer.hasRole(ReplicaRole.RECOVERING)' ''
test=fix.OverloadTest#shouldRefuseOrdersButNotCancelsThatQueuedForSlowBackups \
  define_mutation forward-old-fix-orders SessionServer \
  'Requests.isCancel(request.action()) ? 0 : admission.measureSavedOrder()' \
  'Requests.isCancel(request.action()) ? 0 : 0 * admission.measureSavedOrder()'
test=fix.OverloadTest#shouldReportTheWaitInTheShardAndAddItToTheWaitAtTheOrderGateway \
  define_mutation forget-the-wait-in-a-fix-shard NativeLink \
  '.queuedUs(queuedUs)' '.queuedUs(0)'
test=fix.OverloadTest#shouldRefuseOrdersButNotCancelsThatWaitedInThePausedProxyOfABackup \
  define_mutation forget-the-wait-in-a-fix-proxy SocketProxy \
  'loop.getNowNs() - member.getArrivalNs()' '0'
test=fix.FailoverTest#shouldAnswerBusyForAnOrderThatWasSentToAPausedPrimaryAfterTheTakeover \
  define_mutation trade-an-order-that-a-fix-engine-resends SessionProtocol \
  'fields.getEpochMilli(FIX44Tags.OrigSendingTime) <= logonTimeMs' 'false' \
  'Headers.getResendAgeNs(fields, gapTimeMs)' '0'
test=fix.ResentOrderTest#shouldAnswerBusyForALateResendThatKeepsItsSendingTime \
  define_mutation forget-the-age-of-a-fix-resend SessionProtocol \
  'Headers.getResendAgeNs(fields, gapTimeMs)' '0'
test=ReplicationScenarioTest#shouldAcknowledgeWithoutAGapWhileOneBackupIsFrozen \
  define_mutation never-hedge ReportSourceSelector \
  'else if (decideHedge())' 'else if (false)'
test=ReplicationScenarioTest#shouldStopSequencingOrdersOnceAnEntryIsOverdue \
  define_mutation forward-into-a-stall QueueDelayController \
  'return getOldestAgeNs(nowNs) - pathDelayNs > MAX_QUEUED_NS;' 'return false;'
define_mutation overtake-held-cancels PendingInputQueue \
  'if (overdueCancels.size() > 0)' 'if (recentInputs.isEmpty())'
test=ClientScenarioTest#shouldDeliverEveryFillToAMemberThatResumesReadingInAnIdleMarket \
  define_mutation never-resume-a-slow-member MemberOutput \
  'onCapacityAvailable.run();' ''

# Cut links
test=gateway.NetworkCutTest#shouldHandOverToAReachableReplicaWhenNoGatewayReachesThePrimary \
  define_mutation keep-an-unreachable-primary GatewayRoutes \
  'replica.startHandover(bestHop - 1);' ''
test=gateway.NetworkCutTest#shouldKeepTheMemberWhileAPartitionIsPausedForAllGateways \
  define_mutation move-members-when-a-partition-is-down IsolationDetector \
  'return Reachability.DOWN;' 'return Reachability.CUT_OFF;'
test=gateway.NetworkCutTest#shouldCancelThroughABackupWhenThePrimaryIsCutOff \
  define_mutation never-open-a-detour ReplicaLinks \
  'links.add(linkFactory.apply(route));' ''
test=ClientScenarioTest#shouldCancelThroughTwoBackupsAtTheOnlyGateway \
  define_mutation forward-through-one-replica-only ReplicaLinks \
  'secondHop != target && !secondHop.isResponsive()' 'false'

# Market data
define_mutation publish-unsaved-entries JournalStream \
  'cursor.poll(replica.getSavedPosition())' 'cursor.poll(replica.getEndPosition())'
define_mutation publish-mid-sweep ItchFeed \
  'private boolean current;' \
  'private boolean current; public java.util.function.IntConsumer onExecution = index -> {};' \
  'super.onOrderExecuted(' 'onExecution.accept(listingIndex); super.onOrderExecuted(' \
  --in PublisherNode \
  'drain = new ClientDrain(loop);' \
  'drain = new ClientDrain(loop);
   itchFeed.onExecution = index -> books.onRequestedDepthChange(
     books.getConflator().findOrAddTopic(engine.getBooks().get(index).getSymbol()));'
define_mutation forget-skipped-versions BookTopics 'wordMask |= history' 'wordMask = history'
define_mutation never-resubscribe FeedClient \
  'subscriptions.values().forEach(FeedClient.this::requestImage);' \
  'subscriptions.values().stream().filter(each -> !each.hasImage).forEach(FeedClient.this::requestImage);'
define_mutation renumber-itch-after-a-checkpoint ItchLog \
  'nextSequence = start.nextSequence();' 'nextSequence = Math.max(1, start.nextSequence() - 1);'

# Bugs that the simulator has found
test=ReplicationScenarioTest#shouldReconcileJournalsThatEachHaveAnEpochThatTheOtherLacks \
  define_mutation truncate-inside-an-entry BackupRole \
  'ownEnd.lastEpoch() == response.commonEpoch()' 'true' \
  'response.result() != FollowResult.TRUNCATE && prefixLimitPosition' 'prefixLimitPosition'
test=gateway.NetworkCutTest#shouldAskTheMemberToMoveWhenOnlyOtherGatewaysReachThePartition \
  define_mutation keep-members-on-an-isolated-gateway IsolationDetector \
  'if (nowNs - changeTimesNs[index] >= MIN_STABLE_DURATION_NS)' 'if (false)'
test=partition.ReplicaNodeTest#shouldSendTheSessionsStatusBeforeAReplay \
  define_mutation replay-before-the-login-status ReportSender \
  'sendStatus(session, isCurrent);' 'if (isCurrent) { sendStatus(session, true); }'
test=ReplicationScenarioTest#shouldStopAPrimaryThatCannotReadAnEntryThatOnlyItHas \
  define_mutation wait-for-the-repair-of-an-unsaved-entry LogRepairer \
  'throw Journal.createDamageException(damagedPosition);' ''
test=ReplicationScenarioTest#shouldKeepAllReportsWhenBothBackupsInstallSnapshotsAndThePrimaryIsLost \
  define_mutation install-a-snapshot-before-deriving-reports SnapshotTransfer \
  '!storage.isIdle()' '!storage.getSyncer().isIdle()' \
  --in BackupRole \
  'state.advanceSavedPosition(journal.getEndPosition());' ''
test=marketdata.FeedFailoverTest#shouldLeaveAParentThatGetsNoSubscriptions \
  define_mutation serve-a-silent-child-relay ChildLink \
  'loop.getNowNs() - connection.getLastFrameNs() < ParentLink.FAILOVER.silenceTimeoutNs()' 'true'
