# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Market data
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
define_mutation renumber-itch-after-a-checkpoint ItchLog \
  'nextSequence = start.nextSequence();' 'nextSequence = Math.max(1, start.nextSequence() - 1);'

# Bugs that the simulator has found
test=marketdata.FeedFailoverTest#shouldLeaveAParentThatGetsNoSubscriptions \
  define_mutation serve-a-silent-child-relay ChildLink \
  'loop.getNowNs() - connection.getLastFrameNs() < ParentLink.FAILOVER.silenceTimeoutNs()' 'true'

# Freshness
test=marketdata.SlowPathTest#shouldAddUpTheDelaysOfTwoTiers \
  define_mutation confirm-without-the-upstream-age ParentLink 'Math.min(nowNs, confirmedNs)' 'nowNs'
test=marketdata.SlowPathTest#shouldMarkBooksWhileTheSubscribersOwnLinkIsSlow \
  define_mutation confirm-an-unfinished-pass ProbeEcho ' && passRemainingCount == 0' ''
test=marketdata.SlowPathTest#shouldMarkBooksWhileAllReplicasReachThePublishersLate \
  define_mutation confirm-without-the-publishers-age PublisherBooks 'Math.min(nowNs, publishedNs)' 'nowNs'
test=marketdata.FreshnessTest#shouldStayWhileTheOtherRelayIsNotClearlyFresher \
  define_mutation move-to-a-barely-fresher-relay FeedConnector \
  'roundTripNs < MoveSchedule.RECOVERY_LAG_NS' 'roundTripNs < MoveSchedule.MAX_LAG_NS'
test=marketdata.websocket.ResumeTest#shouldWaitAsLongAsTheRelayIsBehind \
  define_mutation reject-a-sequence-by-a-stale-book BookTopics '!records.isStale(topicIndex) && ' ''
test=marketdata.ItchSessionNameTest#shouldRejectTheEarlierNameIfAMessageIsFromAnEntryThatWasNotKnownAsSaved \
  define_mutation resume-itch-after-unsaved-entries SessionNames 'lastMessagePosition <= input.savedPosition()' 'true'
test=marketdata.ItchDayTest#shouldNameTheReplacementOfAVoidSessionOnTheNextDay \
  define_mutation ignore-void-names-of-ended-sessions EarlierSessions 'SessionNames.hasDate(name, currentFormat)' 'true'
test=marketdata.RequestedMoveTest#shouldTryEveryRelayInOneMove \
  define_mutation try-one-relay-per-move FeedConnector 'moveSchedule.isMoveRequested()' 'false'
test=marketdata.conflation.SubscriptionRequestsTest#shouldChargeLongTasksToTheirAccount \
  define_mutation ignore-excess-steps RequestScheduler 'excessStepCount < ROUND_ROBIN_QUANTUM && ' ''

# Datagrams
test=marketdata.datagram.DatagramFeedTest#shouldRepairTheLostUpdateOfAQuietSymbolAndNotConfirmTheOldBook \
  define_mutation confirm-despite-a-lost-datagram DatagramReceiver '(receivedMask & requiredMask) == requiredMask' 'true'
test=marketdata.datagram.DatagramFeedTest#shouldIgnoreRepeatedAlteredAndTruncatedDatagrams \
  define_mutation accept-any-datagram-tag DatagramBuffer 'return differingBits == 0;' 'return true;'
test=marketdata.datagram.DatagramFeedTest#shouldIgnoreRepeatedAlteredAndTruncatedDatagrams \
  define_mutation accept-a-replayed-datagram DatagramReceiver '.sequence() > highestSequence' '.sequence() > 0'
test=marketdata.RequestedMoveTest#shouldLeaveASaturatedRelayOnlyUntilItDeliversInTime \
  define_mutation ignore-late-rounds Conflator 'getLagMs() + scheduler.getDelayMs()' 'getLagMs()'
test=marketdata.RequestedMoveTest#shouldLeaveARelayWhoseLagIsBelowTheCatchUpLimit \
  define_mutation request-moves-only-at-the-limit FresherSiblingMonitor 'toNanos(400)' 'toNanos(1_000)'
