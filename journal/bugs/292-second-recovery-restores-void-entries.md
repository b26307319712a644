# Bug 292: a second recovery restores entries that the first has voided

Status: fixed.

**Found by.** A review of the code.

**Symptom.** After a second loss on one day, the command proposed the whole journal of a disk that had missed the first recovery. Fills that members
had been told were void became valid again.

**Cause.** Journals were compared only by their saved positions, and those entries had been saved.

**Fix.** A journal that lacks a recovery after which the set has served counts only as far as that recovery kept it (see also bug 309). The record in `D/started` and the
other local journals have that position. If only a gateway or publisher shows the recovery, the position is unknown, and the journal counts as empty.

**Test.** `RepeatedRecoveryIT.shouldNotRestoreTheEntriesThatAnEarlierRecoveryHasVoided`, and `RecoveryEvidenceTest.shouldKeepNothingThatALaterRecoveryMayHaveVoided`.

**Cost.** A host that missed the recovery, and reaches no running gateway or publisher, cannot know of it. It proposes a lower recovery number than the other hosts, and
the runbook says not to choose its journal then.
