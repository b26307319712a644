# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

test=admin.ConfigPollerTest#shouldLetTheLeaseEndItsDurationAfterTheStartOfTheLastAnsweredPoll \
  define_mutation start-the-credential-lease-at-the-reply ConfigPoller \
  'listener.onLease(startNs +' 'listener.onLease(loop.getNowNs() +'
