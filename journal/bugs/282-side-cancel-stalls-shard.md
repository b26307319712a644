# Bug 282: A large mass cancel with a Side stalls its shard

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** With 1,000,000 covered orders, all three nodes were silent for 3 to 4 s. The primary stepped down, which disconnected every member.

**Cause.** The fix of bug 11 listed, sorted and forwarded all covered orders in one input.

**Fix.** Open orders are in one list per symbol and side, which a mass cancel detaches. It keeps about 1,000 cancels in flight, and at least
one per list, so a partition that is down holds back only its own. Each order that closes sends the next. A later order would overtake the
unsent cancels of its symbol, so it gets busy.

**Test.** `UpgradedDaySideMassCancelTest.shouldLimitTheUnansweredCancelsWithoutWaitingForAnotherPartition` and `shouldNotLetALaterOrderTradeWithACoveredOne`.
`RandomFaultsTest` now sends such mass cancels too.

**Cost.** 24 bytes and a table lookup per order. While a partition that is down holds the window, a list sends one cancel per round trip.
