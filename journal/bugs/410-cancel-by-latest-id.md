# Bug 410: A cancel by an order's latest ID gets NOT_OPEN

Status: fixed.

**Found by.** An independent tester who acted as a member.

**Symptom.** Reports print the latest ID as `order_id`. A cancel that named it got `NOT_OPEN`, and the order stayed open.

**Cause.** The matcher indexed only first IDs.

**Fix.** Each session has a sorted array of its replaces' IDs, which is searched after a miss in the index. A second hash table would have added a removal and an insertion to each replace. A scan of the session's orders would have been unbounded, in the common case of a cancel that comes too late. A replace by the latest ID is rejected, because the client library relates it to earlier partial cancels by the first ID.

**Test.** `LatestOrderIdTest` and `ReferenceEquivalenceTest`.

**Cost.** A replace appends 12 bytes on the heap, and the record is read again when the array is compacted.
