# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Timing
test=checker.SequencingDelayTest#shouldNotExcuseOneLateOrderBecauseTheGeneratorLags \
  define_mutation excuse-a-late-order SequencingDelayChecker \
  ': flush.maxDelayNs;' ': 50 * flush.maxDelayNs;'
test=checker.SequencingDelayTest#shouldTimeAnOrderByTheClockOfANewPrimaryThatIsAhead \
  define_mutation share-a-clock-offset-between-primaries JournalScan \
  'epochEndsNs.add(lastTimestampNs);' ''
test=checker.FeedPromisesTest#shouldPostponeADeadlineByExactlyTheUnreadTime \
  define_mutation blame-the-feed-for-unread-time FeedDigester \
  'unreadNs += durationNs;' ''

# Recoveries
test=checker.RecoveryLossTest#shouldReportOnlyTheLossOfAVoidReportAndBook \
  define_mutation compare-a-void-book-with-the-halts JournalDigester \
  'if (!isInRecoveryEntry)' 'if (true)'
