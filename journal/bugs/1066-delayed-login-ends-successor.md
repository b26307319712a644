# Bug 1066: a closed login that is delayed on its link ends a successor

Status: fixed.

**Found by.** A review.

**Symptom.** A program logged in and exited while its gateway's link to the primary was stalled. Its successor logged in elsewhere with a lower number, and was superseded when the first login arrived.

**Cause.** The primary read the login before the message that it had closed.

**Fix.** A login that would displace a connected client has no effect at first. The primary names the current login number, and the gateway repeats the login with it if the connection is still open.
Comparing arrival times would cover only a paused primary, and bug 399 shows that they mislead.

**Test.** `TakeoverTest.shouldNotEndASuccessorForAClosedLoginThatIsDelayedOnItsLink`.

**Cost.** A takeover from a connected client takes one more round trip to the primary, and one more input in each journal. A journaled login has four more bytes.
