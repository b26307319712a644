# Bug 250: A mass cancel with a Side reports success for nothing

Status: fixed.

**Found by.** An independent tester of the FIX changes, before their release.

**Symptom.** An unlisted Symbol, a Side that no order can have, or Side 5 after a halted shard's restart got a success with no orders.

**Cause.** Nothing checked the symbol or the side, and a replayed sell is not known to be a short sale.

**Fix.** The first two are refused. Sides 5 and 6 cover every replayed sell, since canceling too much is the safer error.

**Test.** `SideMassCancelTest`.

**Cost.** None.
