# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Sessions and retries
test=gateway.forwarding.GatewayRefusalTest#shouldNotTradeTheLibrarysResendOfAnOrderThatDiedWithAPausedGateway \
  define_mutation log-in-without-the-highest-sent-id SessionConnection \
  'retryQueue.getHighestSentOrderId()' '0'
test=gateway.forwarding.GatewayRefusalTest#shouldNotTradeTheLibrarysResendOfAnOrderThatDiedWithAPausedGateway \
  define_mutation name-unsent-orders-in-the-login SessionConnection \
  'retryQueue.getHighestSentOrderId()' 'retryQueue.getHighestOrderId()'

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
  define_mutation withdraw-an-order-that-was-sent RetryQueue \
  'Reason.NONE && request.requestId() >= firstUnsentRequestId' 'Reason.NONE'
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

# Market data
define_mutation never-resubscribe FeedClient \
  '.forEach(FeedClient.this::requestImage);' \
  '.filter(each -> !each.hasImage).forEach(FeedClient.this::requestImage);'
test=marketdata.StaleMarkTest#shouldNotReturnToALaggingParent \
  define_mutation return-to-a-lagging-parent FeedConnector \
  '!(serverReady && hasLocalOutage) && serverLagNs + roundTripNs < MoveSchedule.RECOVERY_LAG_NS' 'true'

# Deadlines
test=gateway.forwarding.DeadlineTest#shouldCountADelayBeforeTheGatewayFromTheLibrarysSendTime \
  define_mutation send-no-deadline DeadlineClock \
  'return gatewayClock.hasSample()' \
  'return false'
test=gateway.forwarding.DeadlineTest#shouldNotRefuseTheOrdersOfADistantMember \
  define_mutation count-distance-toward-the-deadline DeadlineClock \
  'arrivalOffsetNs - gatewayClock.toPeerTimeNs(0) + ' \
  ''
test=client.StreamPositionsTest#shouldResumeFromTheLostReportUntilTheRecoveryNoticeIsDelivered \
  define_mutation move-back-before-the-notice StreamPositions \
  'positionsBeforeNotice.put(key, getResumeEnd(key, get(session, partition)));' ''
