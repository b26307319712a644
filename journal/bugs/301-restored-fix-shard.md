# Bug 301: A FIX shard that is restored from old copies reuses IDs

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** All three nodes were restored from copies of the same day. A later order's ClOrdID was unknown, and a new order took its native
order ID.

**Cause.** The shard read digests only in a session's first replay, and took its own journal's next order ID as unused.

**Fix.** A report with an order ID that the journal has not assigned also reveals a loss. The shard learns its digest, and continues after
that ID.

**Test.** `RestartedShardTest.shouldLearnTheClOrdIdsThatRestoredDisksLack`.

**Cost.** None. Three old disks are outside the fault model, and orders are not held until such a replay ends. The procedure for a halted
shard does that.
