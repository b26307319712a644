# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Sessions and retries
define_mutation no-login-fence RequestQueue \
  '|| !session.isCurrentLogin(request.loginNumber)' ''
define_mutation no-order-id-deduplication RequestQueue \
  'session.highestOrderId = request.orderId;' ''
test=matching.RefusedOrderIdTest#shouldUseUpTheIdsThatOnlyTheCurrentLoginNames \
  define_mutation ignore-the-highest-sent-id-of-a-login MarketControl \
  'session.refuseOrdersUpTo(input.highestSentOrderId());' ''
test=matching.LatestOrderIdTest#shouldNotCancelAnotherSessionsOrderThatReusesTheRecord \
  define_mutation find-a-latest-id-of-another-session LatestIdIndex \
  'Order.getSession(order) == session' 'true'
test=matching.OperatorCancelTest#shouldCancelAMembersOrdersInOneSymbolOrAllAndAcceptNewOnes \
  define_mutation cancel-the-orders-of-every-member OperatorCanceler \
  'session.memberId == input.memberId()' 'true'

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
test=matching.CancelFinalityTest#shouldAnswerAnExpiredOrderWithBusyAndUseUpItsId \
  define_mutation expired-order-keeps-the-mark RequestQueue \
  'session.highestOrderId = request.orderId;' \
  'if (!request.isExpired) { session.highestOrderId = request.orderId; }'
test=matching.CancelFinalityTest#shouldAnswerAnExpiredOrderWithBusyAndUseUpItsId \
  define_mutation busy-for-an-expired-duplicate RequestQueue \
  'if (!hasNewOrderId(session, request)) {' 'if (!hasNewOrderId(session, request) && !request.isExpired) {'
test=matching.SymbolCollisionTest \
  define_mutation trust-the-tag-of-a-symbol RequestQueue \
  'state.bookTable.verifyCandidateIndex(request.symbol, request.listingIndex)' 'request.listingIndex'
define_mutation match-expired-orders RequestQueue \
  'request.isExpired ||' ''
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
  'preview.coveredHandles.size() > maxCount ||' ''
define_mutation replace-a-covered-order Matcher \
  'if (removeIfCovered(request, handle))' 'if (false)'
test=matching.CancelFinalityTest#shouldShareTheStepsEquallyBetweenSessions \
  define_mutation finish-the-oldest-mass-cancel-first MassCanceler \
  'isRoundRobin = state.rules.hasImmediateMassCancels();' 'isRoundRobin = state.cancelingSessions.size() == 1;'
define_mutation sweep-without-a-limit Matcher \
  'visitedCount == state.rules.maxSweepOrders()' 'false'
define_mutation never-charge-sweeps RequestQueue \
  'sweepMeter.chargeSession(session);' ''
define_mutation lose-the-sweep-debt-in-a-snapshot LimitsSection \
  'session.sweepLimiter.read(input);' 'new com.wakefield.wex.matching.sweep.SweepRateLimiter(1).read(input);'
define_mutation no-sweep-debt-of-the-partition SweepMeter \
  'state.sweepLimiter.addOrders(chargedCount,' 'state.sweepLimiter.addOrders(0,'
test=matching.LimitsTest#shouldAcceptTheDeepOrdersOfOtherMembersWhileManySessionsKeepSweeping \
  define_mutation no-sweep-debt-of-a-member SweepMeter 'session.memberId, chargedCount,' 'session.memberId, 0,'
define_mutation no-total-order-limit MarketState \
  '- orderIndex.getOrderCount() ' ''

# Attributes
test=matching.OrderExtensionTest#shouldReuseTheExtensionsOfClosedOrders \
  define_mutation leak-extension-records MarketState \
  'extensions.freeExtension(order);' ''
test=matching.OrderExtensionTest#shouldRestoreAttributesTheLatestOrderIdAndMemberNamesFromASnapshot \
  define_mutation snapshot-no-member-names MemberNamesSection \
  'output.writeUTF(session.getMemberName());' 'output.writeUTF("");'
# Auctions
test=matching.auction.AuctionRulesTest#shouldNotTradeAnOrderThatAMassCancelHasYetToRemove \
  define_mutation auction-with-covered-orders AuctionRunner \
  'coveredOrders.removeOrders(book, maxCount)' '0'
test=matching.auction.AuctionRulesTest#shouldKeepTheFillsOfASequencedAuctionWhileOtherSymbolsTrade \
  define_mutation cancel-inside-an-auction RequestQueue \
  '} else if (isAuctionRunning(request)) {' '} else if (false) {'
test=matching.auction.AuctionRulesTest#shouldKeepTheFillsOfASequencedAuctionWhileOtherSymbolsTrade \
  define_mutation mass-cancel-inside-an-auction MassCanceler \
  'massCancel.nextListingIndex == state.auctions.running.listingIndex' 'false'
test=matching.auction.AuctionRulesTest#shouldDoubleTheCollarAfterEachExtension \
  define_mutation open-a-crossed-book AuctionRunner \
  'pricer.leavesOrdersCrossed(book)' 'false'
test=matching.auction.AuctionRulesTest#shouldChooseTheHighestPriceWithABuySurplus \
  define_mutation lowest-price-with-a-buy-surplus AuctionPricer \
  'Math.max(highestWithBuySurplus, price)' 'highestWithBuySurplus == NO_PRICE ? price : highestWithBuySurplus'
test=matching.auction.AuctionFloodTest#shouldEndAnAuctionAndAnswerAllCancelsHoweverManyArriveBetweenItsSteps \
  define_mutation let-cancels-outpace-an-auction RequestQueue \
  'auctions.continueForWaitingRequest(AuctionRules.ACTIONS_PER_DEFERRED_CANCEL);' ''
test=matching.auction.AuctionScreeningTest#shouldCancelOnCloseShortSalesInsteadOfTradingThemAtOrBelowTheBid \
  define_mutation auction-without-screening AuctionRunner \
  'screener.isNeeded(book)' 'false'

# Trade breaks
test=matching.trade.TradeBreakTest#shouldMoveTheCollarBackToTheLastUnbrokenTrade \
  define_mutation keep-the-price-of-a-broken-trade OrderBook \
  'tradeBreak.tradeNumber() == getLastTradeNumber()' 'tradeBreak.tradeNumber() == tradeCount'
test=matching.trade.TradeBreakTest#shouldIgnoreABreakThatPrecedesAnotherInItsLookupButNotInTheJournal \
  define_mutation apply-an-outdated-break TradeBreaker \
  'tradeBreak.breakCount() != state.brokenMatchIds.size()' 'false'

# Price bands
test=matching.volatility.PriceBandsTest#shouldNeitherTradeNorRestThroughABand \
  define_mutation trade-through-a-band Protections \
  'Math.min(bandKey, ' 'Math.min(PriceTrie.MAX_KEY, '
test=matching.volatility.PriceBandsTest#shouldIgnoreOddLotsAndHoldAReferenceForThirtySeconds \
  define_mutation move-the-bands-at-once PriceBands \
  'MILLISECONDS.toNanos(rules.holdMs())' '0'
test=matching.volatility.PriceBandsTest#shouldCancelInStepsWhatAMovedBandHasPassedAndTradeNothingMeanwhile \
  define_mutation trade-while-a-band-cancels Matcher \
  'reason == Reason.NONE && !isBusy' 'reason == Reason.NONE'

# Reserve and hidden orders
test=matching.hidden.HiddenSharesTest#shouldTradeEachNewSliceBehindTheDisplayedOrdersAndHiddenSharesLast \
  define_mutation hidden-orders-first Matcher \
  'BookSide.getBestKey(request.hiddenSide) < BookSide' 'BookSide.getBestKey(request.hiddenSide) <= BookSide'
test=matching.hidden.HiddenSharesTest#shouldPublishNoChangeOfTheSharesThatAreNotDisplayed \
  define_mutation publish-a-cancel-of-the-reserve OrderQueues \
  'reserves.getSlice(order), sliceQuantity)' 'reserves.getSlice(order), quantity)'
test=matching.hidden.HiddenSharesTest#shouldFillDisplayedThenReserveThenHiddenSharesInAnAuction \
  define_mutation rank-a-renewed-slice-as-displayed AuctionSide \
  'state.auctions.running.lastExchangeOrderId' 'Long.MAX_VALUE'

# Rule 201
test=matching.volatility.ShortSaleRestrictionTest#shouldRejectAShortSaleAtTheBestBidAfterAFallOfTenPercent \
  define_mutation replace-a-short-sale-down-to-the-bid Matcher \
  'OrderExtensions.isShortSale(order)' 'false'
