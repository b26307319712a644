# Bug 965: A new member gets a session that the journal has for another

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A promotion kept the journal, and lost the `add-member` that had preceded it. The next new member got the same session number, read the other member's orders and fills, and appeared as their buyer.

**Cause.** `add-member` numbered sessions from the configuration alone.

**Fix.** It also numbers above every session of the partitions that answer. If none has a primary, it still knows only the configuration.

**Test.** `StandbyIT.shouldNotGiveANewMemberASessionWhoseConfigurationWasLost`.
