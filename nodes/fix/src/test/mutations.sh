# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Cancels and limits
test=fix.FailoverTest#shouldMassCancelBeforeTheReplayOfAShardWithAnEarlierClock \
  define_mutation send-a-fix-mass-cancel-without-its-login NativeLink \
  '.firstLoginNumber(firstLoginNumber)' '.firstLoginNumber(0)'
test=fix.PartitionRollbackTest#shouldEndAnExecIdWithItsTimeAlthoughTheRestartPrecedesTheNewestSegments \
  define_mutation ignore-an-old-first-restart FixState \
  'session.restarts.onFirstRestart(payload.decode(new FixFirstRestartDecoder()));' ''
test=fix.state.RecoveryNoticeTest#shouldSendAFillAgainWhoseBreakIsVoidAndReferToThatInALaterBreak \
  define_mutation keep-a-void-break TradeCancelProcessor \
  'voidBreak.messageIndex() == FillLog.NO_MESSAGE' 'true'
test=fix.state.VoidFillTest#shouldNotReportARecoveryAsFinishedBeforeTheKeptOrdersAreCanceled \
  define_mutation finish-a-recovery-before-its-cancels SessionState \
  'return !hasOwnCancel.value' 'return true'

# Overload
test=fix.session.SaturatedShardTest#shouldSpreadTheReadsOfABurstOverSeveralIterations \
  define_mutation read-all-fix-members-in-each-iteration ReadScheduler \
  'state == State.IDLE && remainingSliceNs <= 0' 'state == null'
test=fix.session.FloodTest#shouldAcceptTheOrdersOfAnotherSessionIfReadingIsExpensive \
  define_mutation charge-a-fix-flood-the-whole-slice ReadScheduler \
  'SLICE_NS / 3' 'SLICE_NS * 2'
test=fix.session.SaturatedShardTest#shouldAnswerCancelsPromptlyAgainAfterAPauseAtThreeTimesTheCapacity \
  define_mutation starve-fix-sessions-after-a-pause ReadScheduler \
  '2 * MAX_CHARGE_NS' 'MAX_CHARGE_NS'
test=fix.session.OverloadTest#shouldNotForwardAnOrderThatExpiredWhileItWasSaved \
  define_mutation forward-old-fix-orders SessionServer \
  'admission.admitSavedOrder(waitNs)' '0 * admission.admitSavedOrder(waitNs)'
test=fix.session.OverloadTest#shouldReportTheWaitInTheShardAndAddItToTheWaitAtTheOrderGateway \
  define_mutation forget-the-deadline-in-a-fix-shard NativeLink \
  '.deadlineNs(gatewayDeadlineNs)' ''
test=fix.session.OverloadTest#shouldReportTheWaitAtASlowPrimaryWithTheDefaultAllowance \
  define_mutation forget-the-wait-in-a-fix-shard NativeLink \
  '.queuedUs(queuedUs)' '.queuedUs(0)'
test=fix.session.OverloadTest#shouldRefuseOrdersButNotCancelsThatWaitedInThePausedProxyOfABackup \
  define_mutation forget-the-wait-in-a-fix-proxy SocketProxy \
  'member.getArrivalNs()' 'loop.getNowNs()'
test=fix.FailoverTest#shouldAnswerBusyForAnOrderThatWasSentToAPausedPrimaryAfterTheTakeover \
  define_mutation trade-an-order-that-a-fix-engine-resends SessionProtocol \
  'fields.getEpochMilli(FIX44Tags.OrigSendingTime) <= logonTimeMs' 'false' \
  'Headers.getResendAgeNs(fields, gapTimeMs)' '0'
test=fix.session.ResentOrderTest#shouldAnswerBusyForALateResendThatKeepsItsSendingTime \
  define_mutation forget-the-age-of-a-fix-resend SessionProtocol \
  'Headers.getResendAgeNs(fields, gapTimeMs)' '0'
test=fix.session.SyncedOverloadTest#shouldNotCountTheTimeSinceTheLastOrderAsTheWaitOfACancel \
  define_mutation date-a-fix-cancel-like-the-last-order SessionServer \
  'long waitNs = isCancel ? 0 : admission.measureSavedOrder();' 'long waitNs = isCancel ? 60_000_000 : admission.measureSavedOrder();'

# Session protocol
test=fix.session.SequenceGapTest#shouldExecuteACancelFromTheGapBeforeConfirmingALogout \
  define_mutation confirm-a-fix-logout-behind-a-gap SessionProtocol \
  'msgSeqNum < session.getNextInboundSeqNum()' 'true'
test=fix.session.SequenceGapTest#shouldCountAResentSessionMessageOnlyForItsNumber \
  define_mutation execute-a-resent-fix-session-message SessionProtocol \
  'isNeverResent(msgType) &&' 'false && isNeverResent(msgType) &&'

# Attributes
test=fix.OrderAttributesTest#shouldResendTheFieldsFromDiskAndKeepThemThroughARestartFromASnapshot \
  define_mutation snapshot-no-overflow-block OverflowBlock \
  'output.write(buffer.byteArray(), 0, length);' 'output.write(new byte[length]);'

# Void fills and routes
test=fix.state.VoidFillTest#shouldCancelTheVoidFillsOfBothSidesBeforeTheirOrders \
  define_mutation keep-a-void-fix-fill-in-its-order TradeCancelProcessor \
  'current.filledQuantity() - fill.quantity()' 'current.filledQuantity()'
test=fix.state.RecoveryNoticeTest#shouldCancelEachFillOnceInRepeatedRecoveriesAndThroughSnapshots \
  define_mutation cancel-a-void-fix-fill-twice FillLog \
  'entries.truncate(start + ENTRY_LENGTH);' ''
test=fix.session.RoutingTest#shouldDeliverEachReportToItsFirmAfterAFailoverAndInAResend \
  define_mutation forget-the-fix-routes-at-a-failover ActiveSession \
  'state.listRoutes()' 'List.of()'

# Lost journals
test=fix.RestartedShardTest#shouldLetASessionOnlyCancelIfItsClOrdIdsCannotBeRecovered \
  define_mutation trade-without-the-lost-clordids RequestProcessor \
  'return session.hasUnrecoverableClOrdIds' 'return false'
test=fix.RestartedShardTest#shouldAcceptAResentCancelRightBehindTheLogon \
  define_mutation start-the-day-at-a-shard-recovery FixState \
  'input.dayStartNs() == 0' 'true'

# Mass cancels with a Side
test=fix.state.SideMassCancelTest#shouldKeepEveryCoveredOrderFromTradingOnceTheFirstIsCanceled \
  define_mutation cancel-a-side-order-by-order FixState \
  'return !firstFormat.isBefore(FixFormat.V6);' 'return false;'
