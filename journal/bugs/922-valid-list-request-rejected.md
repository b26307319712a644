# Bug 922: a valid FIX list request gets a session Reject

Status: fixed.

**Found by.** A review against the FIX 4.4 specification.

**Symptom.** SecurityListRequestType 0, SubscriptionRequestType 1 and MassStatusReqType 8 each got a Reject without the request's ID. Engines keep that from the application, which then waits for its list.

**Cause.** The parser treated every unsupported value as undefined.

**Fix.** A value that FIX 4.4 defines gets a SecurityList with SecurityRequestResult 1, or a last status report with ReasonCode 106.

**Test.** `ListRequestTest.shouldRefuseAnUnsupportedRequestWithItsId`.

**Cost.** None.
