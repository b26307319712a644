# Bug 71: one cut link and one restart stop a partition

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** All three replicas ran, with two working links, and no primary was elected.

**Cause.** The restarted replica needed a primary to recover, and was the only possible voter.

**Fix.** A replica that is the only one recovering, and that both peers have answered, votes as a proxy for the candidate's other peer. The
candidate's epoch must be above that peer's, and its journal at least as advanced. Every vote and every saved entry that the replica may
have forgotten is known to one of its peers by the time of their answers, so its own journal does not matter.

**Test.** `RestartAvailabilityTest.shouldResumeWithEverySavedEntryWhenItsPeersCannotReachEachOther`.
`shouldNotVoteAsAProxyForAJournalThatIsBehindTheOtherPeers` tests the condition. A model of the protocol with old disks, replacements and
delayed messages found no violation in 2.2 million random walks, and found one when either condition was removed.

**Cost.** None.
