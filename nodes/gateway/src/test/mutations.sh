# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Sessions and retries
define_mutation no-resend-after-failover InputForwarder \
  'window.resendAll(link, scheduler.hasOverdueCancel());' ''
define_mutation busy-for-a-possibly-effective-id SessionRoute \
  'isFinal = isUnusedId(input.request(), Booleans.decode(input.knownDuplicate()))' 'isFinal = true'
define_mutation forward-a-retry-of-a-busy-id RequestRouter \
  'Booleans.encode(knownDuplicate)' 'Booleans.encode(false)'
define_mutation skip-missed-reports ReportStream \
  'reportSequence == nextSequence' 'reportSequence >= nextSequence'

# Logins
test=gateway.session.ResumeAfterRestoreTest#shouldLetOnlyTheSameRunOfAVersion2ClientResumeAfterItSkippedReports \
  define_mutation reject-a-running-client-of-version-2 ResumeCheck \
  'loginNumber > status.loginNumber()' 'false'
test=gateway.forwarding.GatewayRefusalTest#shouldNotAcceptARefusedIdOnANewConnection \
  define_mutation drop-the-highest-sent-id-of-a-login MemberLogin \
  '.highestSentOrderId(highestSentOrderId)' '.highestSentOrderId(0)'
test=gateway.session.EarlierClientTest#shouldAnswerUnavailableIfTheRefusalCannotBeSaved \
  define_mutation answer-busy-before-the-mark-is-saved SessionRoute \
  'isFinal && heldRefusals != null' 'false'
test=gateway.session.EarlierClientTest#shouldNotExpireHeldOrdersForAMark \
  define_mutation end-a-hold-for-a-mark InputReceiver \
  'if (!heldOrders.tryHold(input, 0)) {' 'heldOrders.releaseAll(); {'
test=gateway.session.LoginConfirmationTest#shouldApplyAClosedLoginOnlyWhereItWasConfirmed \
  define_mutation list-no-unconfirmed-partition MemberLogin \
  'index -> !routes[index].isConfirmed()' 'index -> false'
test=gateway.session.TakeoverTest#shouldNotUseUpTheNumberOfAClosedLoginThatIsResentToANewPrimary \
  define_mutation resend-a-closed-login PartitionLogins \
  'forwarder.disableForwardedLogin(login.token());' ''
test=MaintenanceScenarioTest#shouldMoveMembersOffEachDrainedGatewayWithoutLosingAnOrder \
  define_mutation drain-with-orders-in-flight MemberConnection \
  '!login.forwardsQueries()' 'true'

# Cancels and limits
test=gateway.forwarding.QueueLimitTest#shouldNotLetARefusedOrderTakeEffectAfterItsCancelIsAnswered \
  define_mutation forget-the-ids-of-refused-orders RequestRouter \
  'Math.max(message.highestSentOrderId(), highestSentOrderIds[partition])' 'message.highestSentOrderId()'
test=gateway.ClientLibraryTest#shouldNotTradeARetryOfAnOrderThatItsCancelHasWithdrawn \
  define_mutation ignore-the-members-highest-sent-id RequestRouter \
  'Math.max(message.highestSentOrderId(), highestSentOrderIds[partition])' 'highestSentOrderIds[partition]'

# Overload
define_mutation refuse-cancels PendingInputQueue \
  'Requests.isCancel(' 'java.util.Objects.isNull('
test=gateway.forwarding.QueueLimitTest#shouldRefuseAnOrderButNoCancelFromTheSocketOfAPausedGateway \
  define_mutation ignore-the-wait-in-a-members-socket MemberConnection \
  'frame.decode(requestDecoder), connection.getArrivalNs()' 'frame.decode(requestDecoder), loop.getNowNs()'
test=gateway.forwarding.WriteTimeTest#shouldNotCountTheWaitBeforeTheWriteAsAQueue \
  define_mutation ignore-a-members-write-time MemberConnection \
  'Math.max(connection.getQueueStartNs(), statedArrivalNs)' 'connection.getQueueStartNs()'
test=gateway.forwarding.CancelFloodTest#shouldRefuseNoOtherMembersOrdersWhileAFlooderReadsIrregularly \
  define_mutation forward-a-cancel-flood-without-pacing CancelPacer \
  'return nowNs >= nextSendNs;' 'return true;'
test=gateway.forwarding.CancelFloodTest#shouldNotAgeOtherMembersOrdersWhileReadingAFlood \
  define_mutation read-a-flood-without-a-quota MemberConnection \
  'connection.enableReadQuota();' ''
test=gateway.forwarding.DeadlineTest#shouldRefuseExactlyTheOrdersThatAPauseHasKeptPastTheirDeadline \
  define_mutation forget-the-deadline-of-a-forwarded-order InputWindow \
  'toPeerTimeNs(deadlineNs)' \
  'toPeerTimeNs(Long.MAX_VALUE / 2)'
test=gateway.forwarding.DeadlineTest#shouldForwardToASilentPrimaryUntilTheOldestInputIsPastItsDeadline \
  define_mutation take-a-silent-primary-for-a-queue InputWindow \
  '<= limits.getMaxDelayNs()' \
  '<= OrderLimits.MAX_QUEUED_NS'
test=gateway.forwarding.OverloadDelayTest#shouldSequenceAcceptedOrdersAtMostTheQueueLimitLater \
  define_mutation forget-the-wait-at-the-gateway InputWindow \
  'deadlineNs) : waitNs))' \
  'deadlineNs) : 0))'
test=gateway.forwarding.QueueLimitTest#shouldAddTheWaitsOfAllStages \
  define_mutation ignore-the-wait-that-a-member-states RequestRouter \
  'startInput(message.queuedUs(),' 'startInput(0,'
test=gateway.forwarding.OverloadTest#shouldRefuseOrdersButHoldCancelsWhileAPartitionIsDown \
  define_mutation hold-orders-without-a-limit SessionRoute \
  'pendingInputs.expireOrders(overduePredicate, expiryHandler);' ''
test=ReplicationScenarioTest#shouldAcknowledgeWithoutAGapWhileOneBackupIsFrozen \
  define_mutation keep-a-late-source ReportSourceSelector \
  'substitute = candidate;' ''
define_mutation overtake-held-cancels PendingInputQueue \
  'if (overdueCancels.size() > 0)' 'if (recentInputs.isEmpty())'
test=ClientScenarioTest#shouldDeliverEveryFillToAMemberThatResumesReadingInAnIdleMarket \
  define_mutation never-resume-a-slow-member MemberOutput \
  'onCapacityAvailable.run();' ''

# Cut links
test=gateway.routing.NetworkCutTest#shouldKeepTheMemberWhileAPartitionIsPausedForAllGateways \
  define_mutation move-members-when-a-partition-is-down IsolationDetector \
  'return Reachability.DOWN;' 'return Reachability.CUT_OFF;'
test=gateway.routing.NetworkCutTest#shouldCancelThroughABackupWhenThePrimaryIsCutOff \
  define_mutation never-open-a-forwarded-route ReplicaLinks \
  'links.add(linkFactory.apply(route));' ''
test=ClientScenarioTest#shouldCancelThroughTwoBackupsAtTheOnlyGateway \
  define_mutation forward-through-one-replica-only ReplicaLinks \
  'secondHop != target && !secondHop.isResponsive()' 'false'

# Bugs that the simulator has found
test=gateway.routing.NetworkCutTest#shouldAskTheMemberToMoveWhenOnlyOtherGatewaysReachThePartition \
  define_mutation keep-members-on-an-isolated-gateway IsolationDetector \
  'if (nowNs - changeTimesNs[index] >= MIN_STABLE_DURATION_NS)' 'if (false)'

# Attributes
test=gateway.OrderAttributesTest#shouldKeepEachOrdersAttributesThroughQueuesAFailoverAndAReplayFromDisk \
  define_mutation resend-another-orders-attributes InputSlots \
  'longFrames.getOffset(slots.getBuffer().getLong(slotOffset + LONG_FRAME_SEQUENCE_OFFSET))' 'longFrames.getHeadOffset()'

# Slow machines
test=gateway.session.StandbyConnectionTest#shouldStayAfterALostPacket \
  define_mutation leave-after-a-lost-packet GatewayConnector \
  'acceptsConnections = true;' ''
test=gateway.routing.SlowMachineTest#shouldNotReturnToTheReportsOfASlowBackup \
  define_mutation return-to-a-slow-backup ReportSourceSelector \
  'preferred.getMachineDelayNs()' '0'
test=gateway.routing.SlowMachineTest#shouldNotMoveBetweenEquallyNoisyMachines \
  define_mutation move-after-one-slow-sample HealthMeter \
  'minNs = Math.min(minNs, recentNs);' 'minNs = recentSamplesNs[(int) ((sampleCount - 1) % RECENT_SAMPLE_COUNT)];'
test=gateway.routing.SlowMachineTest#shouldMoveTheSessionsOfASlowGatewayWithoutRefusingAnOrder \
  define_mutation move-with-orders-in-flight GatewayConnector \
  'handler.awaitsAnswer() ? maxDelayNs : 0' '0'
test=gateway.session.StandbyConnectionTest#shouldStayIfBothGatewaysAreSilentTogether \
  define_mutation leave-for-a-silent-standby GatewayConnector \
  'standby.answerNs = Long.MAX_VALUE;' ''
test=gateway.balancing.SaturationTest#shouldNoticeASaturationThatItsMembersThrottle \
  define_mutation overlook-throttled-members SaturationDetector \
  'gateway.getCreditCount() > creditCount' 'false'
test=gateway.balancing.SaturationTest#shouldMoveNothingWhileAllGatewaysAreSaturated \
  define_mutation shed-to-a-saturated-gateway SessionBalancer \
  ' && !saturation.mayBeSaturated()' '' --in GatewayLoad '3 * other.requestsPerSecond < 2 * requestsPerSecond' 'true'
test=gateway.balancing.SaturationTest#shouldReturnSessionsFromAGatewayWhoseOwnMembersLogInLater \
  define_mutation take-an-empty-gateway-for-a-spare SessionBalancer \
  'load.isIdle() && node.isSpareGateway()' 'load.isIdle()'

# Histories
test=gateway.session.ResumeAfterRestoreTest#shouldTellANewProcessThatItsStoredReportIsVoid \
  define_mutation resume-beyond-a-fork-silently LoginStreams \
  'point.outcome() == ResumePoint.Outcome.VOID_LATER_REPORTS' 'false'
test=gateway.session.ResumeAfterRestoreTest#shouldRejectEachLoginThatNamesOnlyANumberWhichWasUsedAgain \
  define_mutation trust-a-number-after-a-cold-start ResumePoint \
  'index == 0 ||' 'index >= 0 ||'
test=gateway.session.ResumeAfterRestoreTest#shouldAcceptOnlyANumberFromAConnectionThatHasOutlastedAColdStart \
  define_mutation never-renew-a-login StreamHistories \
  'findOrAddRecord(session).setLoginEpoch(epoch);' ''
test=gateway.session.ResumeAfterRestoreTest#shouldTellAMemberThatItsFillIsVoidAndNotReuseItsMatchId \
  define_mutation keep-the-id-range-at-a-cold-start MarketState \
  'ordinal = MarketRules.computeIdRangeStart(tradingDay, timestampNs)' 'ordinal = 0'
define_mutation record-no-segment-at-a-failover StreamHistories \
  'record.history.getLast().epoch() != epoch' 'false'

# Changes of the report source
test=gateway.routing.SourceChangeTest#shouldDeliverAFillThatTheOldSourceHasNotSent \
  define_mutation start-a-new-source-at-its-end ReportRouter \
  '.position(livePosition)' '.position(Long.MAX_VALUE)'
test=gateway.routing.SourceChangeTest#shouldDeliverAFillThatLeftTheCacheBeforeTheChange \
  define_mutation assume-that-all-frames-are-cached LiveFrameCache \
  'return position >= cachedPosition;' 'return true;'
test=gateway.session.ResumeAfterRestoreTest#shouldPassOnNoReportOfAnotherHistoryBeforeTheSetHalts \
  define_mutation read-an-unconfirmed-history ReportSourceSelector \
  '!hasConfirmedHistory(backup, primaries)' 'false'

# A saturated gateway
test=gateway.forwarding.SaturatedGatewayTest#shouldThrottleNoCancelAndNoOrderAfterTheOverload \
  define_mutation throttle-cancels OrderThrottle \
  '!isCancel &&' ''
test=gateway.forwarding.SessionCreditTest#shouldKeepTheLimitWhenFewRequestsAreReadBecauseAQueueHasFormed \
  define_mutation end-the-credit-in-a-queue SessionCredit \
  'lastDelayNs <= TARGET_WAIT_NS' 'true'
test=gateway.routing.SlowMachineTest#shouldNotShareAGatewayForASmallGain \
  define_mutation share-a-gateway-for-a-small-gain SessionBalancer \
  'healthMeter.getLargeGainThresholdNs()' 'healthMeter.getMoveThresholdNs()'

# Drop copies
define_mutation release-an-event-beyond-the-watermark ReportMerger \
  ' && isBeforeWatermark(report.time)' ''
test=gateway.session.SessionInUseTest#shouldRejectASecondClientOfADropCopy \
  define_mutation register-only-trading-logins MemberLogin \
  'partition.getLogins().addConnectedLogin(' 'if (isTrading) partition.getLogins().addConnectedLogin('
test=gateway.session.SessionInUseTest#shouldEndALoginWhoseRefusalIsLost \
  define_mutation wait-for-a-refused-login-forever MemberLogin \
  'effectProbes[partition].precedes(status)' 'false'
test=gateway.session.ResumeAfterRestoreTest#shouldNotLetASupersededHostWithAHigherLoginNumberRetakeTheSession \
  define_mutation miss-a-takeover-after-a-restore ResumePositions \
  '!ids.contains(historyId)' 'false'
test=gateway.session.ResumeAfterRestoreTest#shouldNotVoidTheReportsOfARemovedSessionThatTheJournalHasKept \
  define_mutation void-a-removed-stream-that-survived ResumePositions \
  'point.lastSequence() > 0 || ' ''
test=gateway.session.GatewayDrainTest#shouldRefuseNoOrderThatIsStillOnItsWayToThePartition \
  define_mutation drain-before-the-answers MemberConnection \
  'requireNonNull(login).awaitsAnswer()' 'false'
