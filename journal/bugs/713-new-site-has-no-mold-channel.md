# Bug 713: A promoted or restored site silently has no MoldUDP64 channel

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a promotion, or a restore at other addresses, every node was ready and no packet was sent. No command mentioned it.

**Cause.** Both plan their nodes from the counts of the original, which leave out the relays' channels.

**Fix.** A new standby gets the channels of the active site. It keeps its own tables afterwards, so `promote` names any partition that only the old site sends. So does a restore, which copies no channel to other addresses:
it may be a rehearsal, and must not send to the real readers.

**Test.** `StandbyOptionsTest`.
