# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

test=admin.ConfigPollerTest#shouldLetTheLeaseEndItsDurationAfterTheStartOfTheLastAnsweredPoll \
  define_mutation start-the-credential-lease-at-the-reply ConfigPoller \
  'listener.onLease(startNs +' 'listener.onLease(loop.getNowNs() +'
test=admin.site.SiteConfigsTest#shouldBecomeTheStandbyOfItsSuccessorDespiteALaterRevision \
  define_mutation keep-trading-beside-a-successor SiteConfigs \
  'other.generation() > site.generation()' 'false'
test=simulator.site.PromotionScenarioTest#shouldStopASmallOldSiteByItsSuccessorsToken \
  define_mutation ignore-a-successors-token SiteTokens \
  'successorListener.accept(generation);' ''
test=simulator.site.PromotionOverlapTest#shouldStayFencedWhenAPausedChangeOfTheConfigurationResumes \
  define_mutation let-a-late-change-undo-the-fence SiteFile \
  'current == null || next == null' 'current != null || next == null'
