# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

test=server.warmup.WarmUpCoverageTest#shouldCompileEveryMethodThatOneInFiftyRequestsOfASurgeCalls \
  define_mutation warm-up-without-replaces WarmUpTraffic \
  'permille < 170' 'permille < 10'
test=server.http.SilenceDetectorTest#shouldNotBlameThePeerForAPauseOfThisProcess \
  define_mutation blame-a-peer-for-the-own-pause EventStreamClient \
  '.scheduleWithFixedDelay(' '.scheduleAtFixedRate('
