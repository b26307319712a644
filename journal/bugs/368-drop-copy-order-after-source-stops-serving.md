# Bug 368: A live drop copy gets a symbol's events out of order after its source has stopped serving

Status: fixed.

**Found by.** An independent tester.

**Symptom.** The backup that sent a gateway's reports was cut from its peers for 1 s while the partition was idle. When it was the source again, a drop copy of two sessions got
symbol sequence 426 before 425. Nothing was lost.

**Cause.** A replica that stopped serving dropped its subscriptions without announcing a gap. So the gateway's merge took the second session for complete on that link,
before it was subscribed there again. The same could follow an unsubscription while reports were skipped or a block was repaired: the status that ends a gap was still sent.

**Fix.** Every end of a subscription cancels the session's replays and announces the gap, and no status follows it.

**Test.** In `ReplicaNodeTest`, `shouldEndTheLiveReportsWhenItStopsServing` and `shouldNotEndTheGapOfASessionThatWasUnsubscribedWhileItsReportsWereSkipped`.

**Cost.** None.
