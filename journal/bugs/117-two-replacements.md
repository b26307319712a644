# Bug 117: two `replace` commands replace two replicas of a set

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** The set resumed from the third replica's old journal, without a notice.

**Cause.** The command checked only its own selection.

**Fix.** A replica that starts empty, although it has served today or has a new generation, stores that in `epoch` until it has recovered.
`replace` asks the peers, and refuses if one has that mark, or is a replacement that does not answer. Requiring ready peers would have been
simpler, but would refuse the case that needs a replacement most: one machine is gone and another replica has restarted. After
`recover-partition` on the third replica, both can be replaced.

**Test.** `RepeatedRecoveryIT.shouldReplaceASecondReplicaOfASetOnlyAfterARecovery`.

**Cost.** None.
