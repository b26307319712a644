# Bug 825: after a failed handover, restarting a backup deposes the primary

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A handover timed out. When a backup restarted later, the primary stepped down, because `another replica has started epoch 2`.

**Cause.** Primary and backups store the next epoch before a handover, to keep that sync out of the pause. It stayed in the file, and the next process took it as its epoch.

**Fix.** An epoch that is stored but not adopted is no vote. After the handover's timeout, each replica writes its real epoch again.

**Rejected.** Marking the stored epoch as tentative. The vote would need another sync to clear the mark, or every cold election a rule for it.

**Test.** `SlowDiskTest.shouldKeepThePrimaryWhenABackupRestartsAfterAFailedHandover`.

**Cost.** One sync after a failed handover. A backup that crashes within the 2 s of the attempt still causes one election.
