# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

test=simulator.site.PromotionLossTest#shouldPrintTheLossAfterTwoOldReplicasHaveLostTheirDisks \
  define_mutation accept-a-loss-without-the-flag Promotion \
  'throw new OperationException(cause + FLAG_ADVICE);' ''
test=simulator.site.PromotionLossTest#shouldTakeEachRangeFromAnOldReplicaThatHasItIntact \
  define_mutation read-one-old-replica SetHandover \
  'journals.putAll(old.journals());' \
  'old.journals().entrySet().stream().limit(1).forEach(first -> journals.put(first.getKey(), first.getValue()));'
test=simulator.site.PromotionLossTest#shouldWaitForASlowOldSiteUntilTheTimeout \
  define_mutation give-the-old-site-three-seconds SiteClient \
  'replicas.isEmpty() || nowNs >= deadlineNs' 'true || nowNs >= deadlineNs'
test=simulator.site.PromotionLossTest#shouldCarryTheChangesThatTheStandbyHasMissedOrPrintTheirLoss \
  define_mutation promote-with-an-outdated-configuration NewSite \
  'files = adoptsFiles' 'files = false'
test=simulator.site.PromotionLossTest#shouldNotFenceTheOldSiteForAStandbyThatCouldNotServe \
  define_mutation fence-for-a-site-that-cannot-serve Promotion \
  'else if (obstacle.isPresent())' 'else if (false)'
test=simulator.site.PromotionOverlapTest#shouldNotFenceTheStandbyOfAPromotionThatHasComeFirst \
  define_mutation fence-a-later-generation SiteMonitor \
  'getState().generation() <= request.generation()' 'true'
test=simulator.site.PromotionOverlapTest#shouldNotCommitAfterASwitchBack \
  define_mutation promote-both-sites Promotion \
  'conflict = oldSite.abortPromotion();' 'conflict = Optional.empty();'
test=simulator.site.PromotionLossTest#shouldTradeOnWhenTheOldSiteReturnsWithItsOwnBeginningOfTheDay \
  define_mutation follow-with-another-beginning-of-the-day SiteData \
  'directory.moveLostDay(identity.day(), lostHistories);' ''
test=gateway.routing.PrimaryLocatorTest \
  define_mutation forget-a-lost-entry PrimaryLocator \
  '(seenPosition == 0' '(true'
test=server.site.SiteDataTest#shouldReplaceOnlyTheStartRecordOfTheLostDay \
  define_mutation keep-a-lost-days-start-record StartRecord \
  'forkTimeFile.isOfLostDay(day, lostHistories)' 'false'
