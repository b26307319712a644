# Bug 13: A FIX reset discards answers, and a halted shard forgets ClOrdIDs

Status: open.

**Found by.** A review of the documented limits against the brief.

**Symptom.** Acknowledgements and cancel reports that were in flight at a reset never arrived; that is fixed. After the restart of a halted
shard, an earlier ClOrdID took effect again. That is still so if the repeat has neither PossDupFlag nor PossResend.

**Cause.** Only fills were listed as unconfirmed. ClOrdIDs are stored only in the shard's three journals, which the restart discards.

**Attempts.** Format 4 lists every report. A session whose earlier logins or orders the journal lacks refuses an unknown ClOrdID with
PossResend (107), and PossDupFlag gets a Reject by its age. An unmarked repeat is the same input in the same state as a new order, so the
shard can refuse it only by refusing all orders for the day. A fix needs the ClOrdID in the partitions' journals and reports, or a recovery
of the shard from a surviving journal. Neither was built. It takes two damaged journals, which is outside the fault model.

**Test.** `SequenceResetTest` and `ForgottenOrderTest`, in which `shouldNotExecuteAnUnmarkedRepeatAfterTheShardHasLostItsJournal` is an
expected failure.

**Cost.** A reset repeats more reports, and any unconfirmed report causes a TestRequest in each heartbeat interval.
