# Bug 348: A cancel that names a replace from before the replay finds no order

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** After a loss of the FIX journals, a replace got ReasonCode 107 because its order was not replayed yet. A cancel that named that replace got "unknown order", and the
order stayed open. Also, a held mass cancel with a Side overtook earlier held cancels.

**Cause.** A refused request's ClOrdID could be given only to a known order. The two kinds of cancels were released in separate passes.

**Fix.** While the order may still be replayed, the shard maps the ClOrdID to the digest of its OrigClOrdID. Bug 13 describes the case of a session
over its memory share. One pass releases all kinds of cancels.

**Test.** `HeldCancelTest`: `shouldCancelBehindReplacesThatWereRefusedBeforeTheReplay`, `shouldReleaseCancelsAndSideCancelsInTheirOrder` and
`shouldReleaseAMassCancelBeforeALaterCancelWhileAnotherPartitionIsDown`.

**Cost.** One table entry for each such request.
