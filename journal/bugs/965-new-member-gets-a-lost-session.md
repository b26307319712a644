# Bug 965: A new member gets a session that the journal has for another

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A promotion kept the journal, and lost the `add-member` that had preceded it. The next new member got the same session number, read the other member's orders and fills, and appeared as their buyer.

**Cause.** `add-member` numbered sessions from the configuration alone.

**Fix.** It also numbers above every session of the partitions. On a day with a restore or a promotion with a loss, it and a `publish-config` that adds an account need every partition to answer.

**Test.** `StandbyIT.shouldNotGiveANewMemberASessionWhoseConfigurationWasLost`.
