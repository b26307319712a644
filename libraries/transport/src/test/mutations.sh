# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Trading days
define_mutation connect-across-days NodeIdentity \
  'day.equals(other.day)' 'true'

# Identity
test=testsupport.HandshakeTest#shouldRefuseANodeOfAnotherDayOrReplicaSetByName \
  define_mutation connect-across-replica-sets NodeIdentity \
  'replicaSet.equals(other.replicaSet)' 'true'

# Overload
test=gateway.forwarding.DeadlineTest#shouldRefuseNothingWhileAMachineIsStoppedHalfOfTheTime \
  define_mutation count-a-pause-as-waiting RunningClock \
  'if (stepNs > Math.max(MAX_STEP_NS, workNs))' \
  'if (nowNs < 0)'
test=gateway.forwarding.DeadlineTest#shouldCountOneLongStepOfWorkAsWaiting \
  define_mutation take-long-work-for-a-pause RunningClock \
  'long workNs = Math.max(0, cpuNs - countedCpuNs);' 'long workNs = 0;'
test=gateway.forwarding.DeadlineTest#shouldLetOnlyTheFirstOrdersOfAStallOfBothBackupsWaitItOut \
  define_mutation forward-into-a-stall QueueDelayController \
  'return getOldestAgeNs(nowNs) - pathDelayNs > MAX_QUEUED_NS;' 'return false;'
test=testsupport.FlushPolicyTest#shouldHoldOutputBackForLessThanTheQueueLimitAtAnyLoadAndDistance \
  define_mutation hold-output-without-a-limit FlushPolicy \
  'prioritized ? MAX_PRIORITIZED_INTERVAL_NS : MAX_ORDINARY_INTERVAL_NS' 'Long.MAX_VALUE'
test=testsupport.FlushPolicyTest#shouldCombineWritesOfManyConnectionsOnAFastNetwork \
  define_mutation never-write-held-output FlushScheduler \
  'deadlineNs = Math.min(deadlineNs, dueNs);' ''
test=testsupport.FlushOrderTest#shouldWriteAMessageWithinThreeMillisecondsWhileLargeBatchesSaturateTheLoop \
  define_mutation rank-writes-by-total-wait ConnectionOutput \
  'bytesSinceLastWrite * ageNs * ageNs * ageNs' 'bytesSinceLastWrite * ageNs'
test=testsupport.ArrivalEstimatorTest#shouldKeepTheAgeOfWhatFollowsAFullCongestionWindowOnce \
  define_mutation date-input-behind-a-congestion-window-anew ArrivalEstimator \
  'if (awaitsRefill) {' 'if (false) {'
test=gateway.forwarding.OrderAgeTest#shouldRefuseAnOrderWhoseGatewayPausedBeforeItsWriteJustAfterItsLinkBecameFast \
  define_mutation excuse-an-earlier-path-delay PeerClock \
  'return localTimeNs + offsetNs;' 'return localTimeNs + offsetNs + 15_000_000;'
