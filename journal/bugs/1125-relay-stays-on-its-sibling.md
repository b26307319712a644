# Bug 1125: a relay stays on its sibling while only its first publisher is unreachable

Status: fixed.

**Found by.** Independent model-run testing, by reading.

**Symptom.** A relay that got a partition from a sibling kept the extra hop although its second publisher was reachable again, and its books went stale when that sibling failed.

**Cause.** It tried to return only to its planned publisher.

**Fix.** It tries the publishers in turn, the planned one first.

**Test.** `PartialOutageTest.shouldReturnFromTheSiblingToAnyPublisher`.

**Cost.** None.
