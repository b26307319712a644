# Bug 1242: a returning old site ends a session that is on its successor's day

Status: fixed.

**Found by.** The simulator, in the test of [bug 1240](1240-lost-day-host-halts-or-exits.md).

**Symptom.** A drop copy's client ended with `tradingDay is 20270110, expected 20270109`.

**Cause.** A replica asks the other site before it serves, but confirmed its configuration to other nodes before that. So for one round trip between the sites, a gateway of the old site rejected logins for good. The client had no token yet.

**Fix.** A replica's reply says that it has yet to ask the other site, and only replicas count such a reply toward their quorum.

**Test.** `ConfigPollerTest.shouldConfirmNothingUntilTheReplicasHaveAskedTheOtherSite`, and the second case of the test above.

**Cost.** At a cold start beside a silent site, the other nodes start up to a second later, with the replicas.
