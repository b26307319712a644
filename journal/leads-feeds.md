# Suspicions about the feeds and the matcher

Those that proved true are bugs 1120 to 1133.

| Suspicion | Evidence |
|---|---|
| An auction's time runs during a halt, so it can start without any collection | True until bug 768: `AuctionRulesTest.shouldNotCountTheTimeOfAHaltAsCollection` |
| A relisted symbol inherits another security's Rule 201 state | True until bug 766: `ShortSaleRestrictionTest.shouldLiftTheRestrictionOfBothDaysForAnotherSecurity` |
| `prices.csv` misses a later reference price or listing | It holds the prices as of the close, so it must not follow them |
| The fills of one FIX reserve order make the other members of its shard busy | Bug 725 paces them. With four sweeps of 24,000 slices a second, another FIX member had 24 and 31% `BUSY`, and a native one 21%; the report had 57 against 16%. What remains is the [time of a sweep at the limit](matcher-limits.md) |
| Auctions go wrong with several partitions | Half of the simulator's seeds have two or three, also with `--auctions`, and each is compared with the reference book |
| A recovery or restore splits a running auction | The auction's book is fixed when it is sequenced, and `MarketControl.onRecovery` completes it before it cancels any order. `ReferenceEquivalenceTest` mixes recoveries with auctions. No restore of real processes was aimed at one |
| Mass cancels queue without bound behind a running auction | True until bug 760: `AuctionFloodTest` |
| The break of a member's auction trade with itself, or `wex order reports`, is out of order | Both use the merge of bug 740, and `RandomMergeTest` has breaks |
| An imbalance reads every level beyond the collar | True until bug 761: `AuctionCostTest` |
| ITCH's imbalance reveals hidden shares in continuous trading | It and the book feeds call the same `computeImbalance`, which bug 762 fixed |
| A new auction collar changes the imbalance without an event | True until bug 780: `AuctionRulesTest.shouldAdvanceTheSequenceWheneverTheImbalanceChangesWithoutAnOrder` |
| ITCH keeps removed bands after a closed market or a delisting | Bug 782's fix acts at every trading state `T`, whatever preceded it |
| A repeated `subscribe` postpones the rejection of a foreign sequence | Since bug 788, a repeat of the same request keeps its time |
| A datagram subscriber stays paced after its listener was slow for a while | Bug 784's fix covers it: a real subscriber was current after 0.4 s in four of four rounds, against 1.2 s before |
| MoldUDP64 ignores requests with a session's earlier name | By design: a request cannot be told that its messages have survived. Every packet has the new name, under which the reader starts again |
| A multicast leaves through the wrong interface | In a network namespace with two interfaces and the default route on the first, a relay on the second sent 4,025 packets through that one, from its address and without a gap, and none through the first |
| Nasdaq sends a cross without shares for every symbol, and wex does not | True, and left out: the manual states that `Q` follows an auction's last trade |
