# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Sessions and retries
define_mutation journal-resent-inputs-again Sequencer \
  'linkSequence <= link.linkSequence' 'false' \
  'linkSequence != link.linkSequence + 1' 'false'
test=gateway.session.SessionInUseTest#shouldRejectTheLoginWhileAnotherClientIsConnected \
  define_mutation displace-a-connected-client LoginFilter \
  '!LoginFlags.rejectsIfInUse(login.loginFlags())' 'true'
test=gateway.session.TakeoverTest#shouldRejectASupersededHostWhileItsStandbysLoginIsNotYetApplied \
  define_mutation ignore-an-unapplied-takeover LoginFilter \
  'sequenced != null && sequenced.number() > appliedNumber' 'false'
test=gateway.session.SessionInUseTest#shouldWaitUntilANewPrimaryKnowsTheLoginsOfAllGateways \
  define_mutation displace-a-client-that-a-new-primary-does-not-know LoginFilter \
  ' && !disconnectMonitor.isAwaitingGateways()' ''
test=gateway.session.TakeoverTest#shouldNotEndASuccessorForAClosedLoginThatIsDelayedOnItsLink \
  define_mutation displace-a-client-without-a-repeat LoginFilter \
  '|| requestRepeat(login, link)' ''
test=gateway.session.ResumeAfterRestoreTest#shouldNotGiveADiscardedTradeThatIsRestoredTheMatchIdOfItsReplacement \
  define_mutation reuse-ids-after-a-failover Sequencer \
  'SKIPPED_IDS_PER_EPOCH = 10_000_000' 'SKIPPED_IDS_PER_EPOCH = 0'
test=gateway.reports.StalledReplayTest#shouldReplayFromMemoryBehindTwoStalledReplays \
  define_mutation block-replays-behind-a-stalled-read ReportReplayer \
  'if (replay == null) {' 'if (replay == null || !blockedReplays.isEmpty()) {'

# Overload
define_mutation sequence-old-orders InputBatch \
  'queuedNs > OrderLimits.MAX_QUEUED_NS' 'false'
test=gateway.forwarding.QueueLimitTest#shouldRefuseOnlyTheOldOrdersFromTheSocketOfAPausedPrimary \
  define_mutation ignore-the-deadline-at-the-primary InputBatch \
  'queuedNs = limits.computeQueuedNs(queuedNs, deadlineNs);' \
  ''
test=gateway.forwarding.OverloadDelayTest#shouldSequenceAcceptedOrdersAtMostTheQueueLimitLater \
  define_mutation ignore-the-wait-in-the-primarys-socket InputReceiver \
  'socketWaitNs = loop.getRunningClock().measureSinceNs(arrivalNs)' \
  'socketWaitNs = -upstreamQueuedNs'
test=gateway.forwarding.DeadlineTest#shouldCountTheGatewaysWorkBeforeItsWriteWhileThePrimaryIsPaused \
  define_mutation excuse-the-gateways-wait-by-the-primarys-pause InputReceiver \
  'socketWaitNs = loop.getRunningClock().measureSinceNs(arrivalNs)' \
  'socketWaitNs = loop.getRunningClock().measureSinceNs(arrivalNs - upstreamQueuedNs) - upstreamQueuedNs'
test=gateway.forwarding.DeadlineTest#shouldRefuseAnOrderOnAnIdlePartitionWhoseBackupsAreSilent \
  define_mutation admit-orders-while-the-backups-are-silent BacklogMonitor \
  'measureSinceNs(dueNs) <= limits.getMaxDelayNs()' \
  'measureSinceNs(dueNs) < Long.MAX_VALUE'
test=ReplicationScenarioTest#shouldExpireAnOrderOfAGatewayThatHasNotHeardOfTheStall \
  define_mutation sequence-orders-in-a-stall InputBatch \
  '|| isStalled' ''
test=gateway.forwarding.DeadlineTest#shouldLetOnlyTheFirstOrdersOfAStallOfBothBackupsWaitItOut \
  define_mutation ignore-an-overdue-entry BacklogMonitor \
  'unsavedEntries.isOverdue(runningNs)' \
  'false'
test=gateway.forwarding.DeadlineTest#shouldNotBackdateAnOrderOverAPauseBetweenItsReadAndItsEntry \
  define_mutation backdate-an-entry EntryClock \
  'loop.getNowNs() + offsetNs' 'loop.getEarliestArrivalNs() + offsetNs'

# Cut links
test=gateway.routing.NetworkCutTest#shouldHandOverToAReachableReplicaWhenNoGatewayReachesThePrimary \
  define_mutation keep-an-unreachable-primary GatewayRoutes \
  'replica.startHandover(bestHop - 1, MOVE);' ''

# Bugs that the simulator has found
test=partition.ReplicaNodeTest#shouldSendTheSessionsStatusBeforeAReplay \
  define_mutation replay-before-the-login-status ReportSender \
  'sendStatus(session, isCurrent);' 'if (isCurrent) { sendStatus(session, true); }'

# Attributes
test=gateway.OrderAttributesTest#shouldKeepEachOrdersAttributesThroughQueuesAFailoverAndAReplayFromDisk \
  define_mutation store-reports-without-attributes SessionReportCodec \
  'ReportBatch.getFrameLength(frames, frameOffset) - Reports.MIN_FRAME_LENGTH' '0'
test=partition.OutputFormatTest \
  define_mutation forget-the-days-report-codec OpenBlocks \
  'output.writeBoolean(usesSessionCodec);' 'output.writeBoolean(true);'

# Late syncs
test=gateway.forwarding.OverloadDelayTest#shouldRefuseNothingAfterPausesAtAQuarterOfTheCapacity \
  define_mutation count-a-hold-as-a-queue BacklogMonitor \
  'heldNs += elapsedHoldNs;' ''
test=gateway.forwarding.OverloadDelayTest#shouldReleaseHeldOrdersFasterThanNewOnesArrive \
  define_mutation release-only-a-batch-per-iteration HeldOrders \
  'release(1);' ''

# Queues that a replica states
test=gateway.forwarding.OverloadDelayTest#shouldOpenTheWindowAlthoughTheSourcesLastOrderAsAPrimaryWasLate \
  define_mutation state-a-former-primarys-socket-wait InputReceiver \
  'replica.canAppend(epoch) ? BacklogMonitor' 'true ? BacklogMonitor'

# Metrics
test=partition.ReplicaNodeTest#shouldReportNoMarketStatusBeforeItHasAppliedItsJournal \
  define_mutation report-the-snapshots-market-status MarketMonitor \
  'Math.min(startEndPosition, replica.getEndPosition())' '0'

# Inquiries
test=partition.admin.ReportSearchTest#shouldFindTheSameEventsAsAScanOfAllReports \
  define_mutation index-only-the-latest-order-id OrderIdIndexer \
  'report.firstOrderId() != report.orderId()' 'false'
