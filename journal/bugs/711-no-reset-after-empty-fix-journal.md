# Bug 711: a session that is created after a restore needs no reset

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A standby's FIX journal was empty at a forced promotion. A Logon without ResetSeqNumFlag was accepted, and its reply had a MsgSeqNum that the member had seen.

**Cause.** The restore marked only the sessions that the journal had. The same applied to an account that was added after a backup.

**Fix.** The shard remembers the restore, and from format 6 marks each later session of that day too.

**Test.** `RecoveryNoticeTest.shouldRequireAResetOfASessionThatIsCreatedAfterARestore`.

**Cost.** An account that is really new on such a day also logs on with a reset, because the shard cannot tell the two apart.
