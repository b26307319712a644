# Bug 923: a FIX connection counts unconsumed input as read again

Status: fixed.

**Found by.** A review.

**Symptom.** None observed. The wait of input behind a backlog could be measured too short.

**Cause.** The length of a read included the incomplete message that the previous read had left in the buffer. So the stream offset ran ahead, and input was dated from a later count of the unread bytes.

**Fix.** `FixTransport` subtracts that remainder.

**Test.** `FixTransportTest.shouldNotCountUnconsumedInputAsReadAgain`.

**Cost.** None.
