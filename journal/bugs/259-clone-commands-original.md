# Bug 259: a command in an edited clone reaches the original cluster

Status: fixed.

**Found by.** An independent tester of the fix of bug 25.

**Symptom.** In a copy with other ports and another date, `close` closed the original's market.

**Cause.** A cluster file with an edited day was ignored in favor of the published one, addresses included.

**Fix.** Such a directory is refused if it shares no replica's address with the published file.

**Test.** `ConfigStoreTest.shouldNotUseTheOriginalsAddressesInACloneWithAnotherDate`.

**Cost.** None.
