# Bug 12: a mass cancel that is retried after more than 63 logins leaves orders open

Status: fixed.

**Found by.** A documented limit, which an independent tester reproduced.

**Symptom.** The retry got `MASS_CANCELED` with 0 of 2 orders.

**Cause.** `LoginHistory` kept 64 marks, and merged the oldest two under the lower mark. The retry then covered fewer IDs than its first
copy.

**Fix.** Under rules 3 a mark is dropped only if no open order lies between it and the next, which cannot change what any mass cancel
covers. Marks that rules 2 had merged before an upgrade during the day stay merged.

**Test.** `RetriedMassCancelTest`: `shouldCoverExactlyTheEarlierLoginsAfterAnyNumberOfLogins`, and
`shouldNotKeepTheMarksOfLoginsWithoutOpenOrders` for the bound.

**Cost.** A session keeps up to 64 marks plus two per open order, of 12 bytes each. The login that exceeds that reads the session's open
orders once. Snapshot format 4 has a wider count.
