# Bug 727: a replace or cancel is answered on its order's route

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The answer to a request of one SenderSubID went to the one that had entered the order. Refusals had the request's route.

**Cause.** A successful answer is a report of the order, and took the route with the order's other fields. So did the status report that answers a retry.

**Fix.** From format 6, both have the request's route, or the order's if the request has none.

**Test.** `RoutingTest.shouldAnswerAReplaceACancelAndARetryOnTheirOwnRoutes`.

**Cost.** None.
