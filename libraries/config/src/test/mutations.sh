# The bugs that testing/simulator/check-mutations plants in this module, one at a time.

# Identity
test=replication.storage.NextDayTest#shouldGiveTheDirectoryOfARedatedDayToTheLaterDayOfThatDate \
  define_mutation order-days-by-date ClusterDay \
  'dayCounter < other.dayCounter' 'tradingDay < other.tradingDay'
