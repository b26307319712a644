# Bug 293: `replace` accepts a replica whose peer is down

Status: fixed.

**Found by.** A review of the code.

**Symptom.** With two disks of a set lost and both nodes down, the command did not refuse to replace one, which leads to bug 117's loss. While a peer was still loading its
journal, and already showed as recovering, the command treated it as down, or gave another reason for its refusal.

**Cause.** A peer that did not answer was assumed to have its journal, unless it was a replacement itself.

**Fix.** Every remaining peer must answer, unless the set has been recovered. The error says that the peer must have started and loaded its journal.

**Test.** `RepeatedRecoveryIT.shouldReplaceASecondReplicaOfASetOnlyAfterARecovery`.

**Cost.** A replacement waits for a peer that is down. The new replica could not have recovered without that peer.
