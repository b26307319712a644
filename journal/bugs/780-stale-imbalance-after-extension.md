# Bug 780: Feeds keep the old indicative price after an extension

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** An extension doubled the collar, but the conflated feeds showed the earlier indicative price until the next order.

**Cause.** Publishers compare only sequences, and an extension was no event. Nor were a new reference price and a new auction collar.

**Fix.** Under rules 5, each of them is an event of every symbol that has an imbalance, as is the upgrade to those rules.

**Test.** `AuctionRulesTest.shouldAdvanceTheSequenceWheneverTheImbalanceChangesWithoutAnOrder`. `ReferenceEquivalenceTest` checks after every control input that one sequence never has two sets of figures.

**Cost.** None.
