# The bugs that check-mutations plants, one at a time: NAME CLASS SEARCH REPLACEMENT [SEARCH REPLACEMENT]...

# Saving entries
check_mutation acknowledge-from-one-copy PrimaryRole \
  'Math.min(storedPosition,' 'Math.max(storedPosition,'
check_mutation count-one-backup-as-two PrimaryRole \
  'Math.min(firstPosition, secondPosition)' 'Math.max(firstPosition, secondPosition)'
check_mutation announce-an-unsynced-copy PrimaryRole \
  'Math.max(storedPosition, state.getSavedPosition())' 'journal.getEndPosition()'
scenario=StalledDiskScenarioTest#shouldAcknowledgeWithoutAGapWhileThePrimarysWritesBlock \
  check_mutation wait-for-the-primarys-disk PrimaryRole \
  'Math.max(backupsPosition,' 'Math.max(0,'
check_mutation answer-a-recovery-with-the-synced-end ReplicaProtocol \
  'JournalEnd end = storage.getJournalEnd();' 'JournalEnd end = storage.getSyncer().getSyncedEnd();'
check_mutation vote-by-the-synced-end Election \
  '.compareTo(storage.getJournalEnd())' '.compareTo(storage.getSyncer().getSyncedEnd())'
check_mutation overwrite-the-unwritten-backlog Journal \
  'getWrittenPosition() > maxBacklog' 'getWrittenPosition() < 0'
check_mutation trust-the-page-cache-after-a-failed-sync Journal \
  'rewriteEntries(durablePosition);' ''
check_mutation vote-before-the-epoch-is-synced Election \
  'granted && phase == VotePhase.VOTE' 'false'
check_mutation win-before-the-epoch-is-synced Election \
  'state.runWhenStored(() -> countVotes(round, voter));' 'countVotes(round, voter);'
scenario=ReplicationScenarioTest#shouldNotApplyEntriesOfAnOlderEpochBeforeTheFirstEntryOfTheNewOneIsSaved \
  check_mutation count-older-epochs-as-saved JournalIndex \
  'epoch == lastEpoch && position > lastEpochPosition' 'true'
scenario=ReplicationScenarioTest#shouldKeepNewlyCreatedSegmentsThroughAPowerLossOnceTheyAreSynced \
  check_mutation skip-the-directory-sync SegmentFiles \
  'directory.getDisk().syncDirectory();' ''
check_mutation count-unsynced-copy-in-sync-mode JournalSyncer \
  'return syncBeforeAck ? getSyncedPosition()' 'return false ? getSyncedPosition()'
check_mutation truncate-to-commit-position BackupRole \
  'primary = candidate;' 'primary = candidate;
   long commitPosition = Math.max(state.getSavedPosition(), storage.getApplier().getPosition());
   if (commitPosition < journal.getEndPosition() && storage.getSyncer().isIdle()) { journal.truncate(commitPosition); storage.getSyncer().onJournalTruncated(); }'

# Elections and recovery
check_mutation vote-while-recovering Election \
  '|| !state.isRecovering())' '|| true)'
check_mutation vote-for-a-shorter-journal Election \
  '&& compareJournals(request) >= 0' ''
check_mutation vote-twice-in-an-epoch Election \
  'request.epoch() > state.getEpoch()' 'request.epoch() >= state.getEpoch()'
check_mutation take-over-after-voting Election \
  'vote.epoch() > state.getEpoch()' 'true'
check_mutation compare-journals-by-position-only JournalEnd \
  'lastEpoch == other.lastEpoch' 'true'
check_mutation trust-the-disk-at-start ReplicaState \
  'role = ReplicaRole.RECOVERING;' 'role = ReplicaRole.BACKUP;'
check_mutation recover-before-catching-up BackupRole \
  'recoveryPosition = candidate' 'recoveryPosition = 0 * candidate'
check_mutation recover-from-one-answer BackupRole \
  '!isEpochConfirmed()' 'false'
check_mutation never-step-down PrimaryRole \
  'stepDown("no backup is reachable");' ''

# Storage
check_mutation ignore-record-checksums RecordBuffer \
  'return (int) crc.getValue();' 'return 0;'
check_mutation never-backfill-history LogRepairer \
  'verifiedPosition += length;' 'verifiedPosition = limitPosition; if (true) { return; }'

# Trading days
check_mutation start-each-day-cold Replica \
  'conditions.startsRecovered(options)' 'false'
scenario=replication.NextDayTest#shouldNotOpenADayWithAReplicaThatWasRecovering \
  check_mutation enter-a-day-recovered-after-recovering Replica \
  'state.isRecovering() ? Optional.empty()' 'false ? Optional.empty()'
scenario=replication.NextDayTest#shouldNotStayRecoveredWhenItStartsTheSameDayAgain \
  check_mutation stay-recovered-on-the-same-day StartConditions \
  'previous.day().precedes(options.day())' 'true'
scenario=replication.NextDayTest#shouldNotStayRecoveredAsAnotherGeneration \
  check_mutation stay-recovered-as-another-generation StartConditions \
  'previous.getOwnGeneration() == options.getOwnGeneration()' 'true'
check_mutation connect-across-days NodeIdentity \
  'day.equals(other.day)' 'true'
check_mutation delete-a-day-before-its-copy-is-durable DataRollover \
  'target.syncDirectory();' ''
scenario=replication.NextDayTest#shouldKeepThePreviousDayThroughAPowerLossAtEachStepOfARolloverToAnotherDevice \
  check_mutation copy-a-day-without-a-sync DataRollover \
  'copy.sync();' ''

# Identity
check_mutation accept-foreign-data DataIdentity \
  '!equals(expected)' 'false'
check_mutation accept-another-partition DataIdentity \
  '!equals(expected)' '!day.equals(expected.day)'
check_mutation refuse-an-earlier-day DataDirectory \
  'stored.day().precedes(expected.day())' 'false'
scenario=replication.ForeignDataTest#shouldNotBeginTheDayAgainOnThreeEmptyDisks \
  check_mutation forget-that-the-day-has-begun StartRecord \
  'hadStarted || writeStarted' 'writeStarted'
scenario=replication.ForeignDataTest#shouldServeNothingUntilTheStartOfTheDayIsRecorded \
  check_mutation serve-before-the-start-is-recorded StartRecord \
  'return durable;' 'return true;'
scenario=replication.ForeignDataTest#shouldElectNoPrimaryWhoseJournalEndsBeforeARecordedSavedPosition \
  check_mutation elect-a-journal-short-of-a-saved-position Election \
  '|| savedPosition > ownEnd.position()' ''
scenario=replication.ForeignDataTest#shouldNotFollowACopyThatHasTheSameEpochWithOtherEntries \
  check_mutation follow-without-comparing-checksums TruncationGuard \
  'ownChecksum != primaryChecksum' 'false'
scenario=replication.ForeignDataTest#shouldNotTruncateBelowTheRecordedSavedPositionForACopy \
  check_mutation truncate-recorded-entries TruncationGuard \
  'position < savedPosition' 'false'
scenario=replication.ForeignDataTest#shouldNotTruncateAnEpochWithInputsAlthoughNothingIsRecorded \
  check_mutation truncate-an-epoch-with-inputs TruncationGuard \
  'entry.getPayloadLength() > 0' 'false'
check_mutation record-unsaved-entries-as-saved Storage \
  'Math.min(savedPosition, syncer.getSyncedPosition())' 'syncer.getSyncedPosition()'

# Sessions and retries
check_mutation no-login-fence RequestQueue \
  '|| !session.isCurrentLogin(request.loginNumber)' ''
check_mutation no-order-id-deduplication RequestQueue \
  'session.highestOrderId = request.orderId;' ''
check_mutation no-resend-after-failover PartitionClient \
  'window.resendAll(link);' ''
check_mutation journal-resent-inputs-again Sequencer \
  'linkSequence <= link.linkSequence' 'false' \
  'linkSequence != link.linkSequence + 1' 'false'
check_mutation busy-for-a-possibly-effective-id SessionRoute \
  'isUnusedId(request, knownDuplicate) ? type' 'true ? type'
check_mutation forward-a-retry-of-a-busy-id RequestRouter \
  'Booleans.encode(knownDuplicate)' 'Booleans.encode(false)'
check_mutation resend-an-id-that-got-busy RetryQueue \
  '&& repeats.refused' '&& false'
check_mutation skip-missed-reports ReportStream \
  'reportSequence == nextSequence' 'reportSequence >= nextSequence'

# Cancels and limits
check_mutation cancel-keeps-the-mark RequestQueue \
  'session.raiseMark(request.highestSentOrderId);
        if (isDuplicate) {
            reports.reportRefused(session, request, ReportType.DUPLICATE, Reason.NONE);
        } else' 'if (isDuplicate) { reports.reportRefused(session, request, ReportType.DUPLICATE, Reason.NONE); } else'
check_mutation match-expired-orders RequestQueue \
  'request.isExpired' 'false'
check_mutation mass-cancel-needs-a-new-id RequestQueue \
  'request.firstLoginNumber == 0 &&' ''
check_mutation retried-mass-cancel-reaches-later-orders LoginHistory \
  'mark = marks.getLong(index);' ''
check_mutation trade-with-covered-orders Matcher \
  '|| state.hasCoveredOrders()' ''
check_mutation replace-a-covered-order Matcher \
  'if (removeIfCovered(request, handle))' 'if (false)'
check_mutation finish-the-oldest-mass-cancel-first MassCanceler \
  'isRoundRobin = state.rules.hasImmediateMassCancels();' 'isRoundRobin = state.cancelingSessions.size() == 1;'
check_mutation sweep-without-a-limit Matcher \
  'visitedCount == state.rules.maxSweepOrders()' 'false'
check_mutation never-charge-sweeps RequestQueue \
  'sweepMeter.chargeSession(session);' ''
check_mutation lose-the-sweep-debt-in-a-snapshot SnapshotCodec \
  'session.sweepDebt.read(input);' 'new SweepDebt(1).read(input);'
check_mutation no-sweep-debt-of-the-partition SweepMeter \
  'state.sweepDebt.addOrders(chargedCount,' 'state.sweepDebt.addOrders(0,'
check_mutation no-total-order-limit MarketState \
  '- orderIndex.getOrderCount();' ';'

# Overload
check_mutation refuse-cancels PendingInputQueue \
  'Requests.isCancel(' 'java.util.Objects.isNull('
check_mutation sequence-old-orders InputReceiver \
  'queuedUs > MarketRules.MAX_QUEUED_US' 'false'
check_mutation ignore-the-wait-in-a-members-socket MemberConnection \
  'connection.getArrivalNs()' 'loop.getNowNs()'
check_mutation ignore-the-wait-in-the-primarys-socket InputReceiver \
  'expectedArrivalNs = time.expectedArrivalNs();' ''
check_mutation forget-the-age-of-a-resent-order InputWindow \
  'batchStartNs - buffer.getLong(slotOffset + ARRIVAL_OFFSET)' '0'
check_mutation never-open-a-detour ReplicaLinks \
  'links.add(linkFactory.apply(route));' ''
scenario=ClientScenarioTest#shouldCancelThroughTwoBackupsAtTheOnlyGateway \
  check_mutation forward-through-one-replica-only ReplicaLinks \
  'secondHop != target && !secondHop.isResponsive()' 'false'
scenario=ReplicationScenarioTest#shouldAcknowledgeWithoutAGapWhileOneBackupIsFrozen \
  check_mutation never-hedge ReportSourceSelector \
  'else if (decideHedge())' 'else if (false)'
scenario=ReplicationScenarioTest#shouldStopSequencingOrdersOnceAnEntryIsOverdue \
  check_mutation forward-into-a-stall QueueDelayController \
  'return getOldestAgeNs(nowNs) - pathDelayNs > MAX_QUEUED_NS;' 'return false;'
check_mutation overtake-held-cancels PendingInputQueue \
  'overdueCancels.size() > 0' 'recentInputs.isEmpty()'
scenario=ClientScenarioTest#shouldDeliverEveryFillToAMemberThatResumesReadingInAnIdleMarket \
  check_mutation never-resume-a-slow-member MemberOutput \
  'onCapacityAvailable.run();' ''

# Market data
check_mutation publish-unsaved-entries JournalStream \
  'cursor.poll(replica.getSavedPosition())' 'cursor.poll(replica.getEndPosition())'
check_mutation publish-mid-sweep PublisherBooks \
  'setLastEvent(book.getSymbolSequence(),' 'setLastEvent(book.getSymbolSequence() & -2,'
check_mutation forget-skipped-versions BookTopics 'wordMask |= history' 'wordMask = history'
check_mutation never-resubscribe FeedClient \
  'subscriptions.values().forEach(FeedClient.this::requestImage);' \
  'subscriptions.values().stream().filter(each -> !each.hasImage).forEach(FeedClient.this::requestImage);'
check_mutation renumber-itch-after-a-checkpoint ItchLog \
  'nextSequence = position.nextSequence();' 'nextSequence = Math.max(1, position.nextSequence() - 1);'

# Bugs that the simulator has found
scenario=ReplicationScenarioTest#shouldReconcileJournalsThatEachHaveAnEpochThatTheOtherLacks \
  check_mutation truncate-inside-an-entry BackupRole \
  'ownEnd.lastEpoch() == response.commonEpoch()' 'true'
check_mutation keep-members-on-an-isolated-gateway IsolationDetector \
  '.filter(this::isIsolatedFrom)' '.filter(partition -> false)'
check_mutation replay-before-the-login-status ReportSender \
  'sendStatus(session, isCurrent);' 'if (isCurrent) { sendStatus(session, true); }'
