# Bug 862: With many symbols and sessions, `status` and `close` fail

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 65,535 symbols and 20,000 sessions, both commands failed with `String value length exceeds the maximum allowed`, and no `trades.csv` was written.

**Cause.** Each reply was one JSON string inside one message. The parser accepts 20 million characters.

**Fix.** `ReplyPages` sends every reply of more than 256 KiB in compressed pages, while it is being formatted. That covers the audit trail and the configuration too.
A cursor for each operation was the alternative, but its pages would describe different journal positions, and the export compares counts across the whole status.

**Test.** `AdminChannelTest.shouldReturnAReplyThatExceedsTheLimitOfAMessage`.

**Cost.** The admin thread compresses long replies. A reply's compressed pages must fit the connection's send buffer of 64 MiB.
