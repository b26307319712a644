# Bug 1191: an admin request cannot hold a large configuration

Status: fixed.

**Found by.** A review of the fix of bug 862.

**Symptom.** A configuration of over 20 million characters, such as a dozen partitions with the most symbols, could not be published (by calculation; a unit test shows it for one long text).

**Cause.** Only replies were paged. A request was one JSON string inside another, each limited by the parser and copied several times.

**Fix.** Requests go in compressed pages too, and both are parsed from their pages as a stream.

**Test.** `AdminChannelTest.shouldPassARequestWithOneTextThatExceedsTheLimitOfAMessage`.

**Cost.** A message has at most 256 MiB.
