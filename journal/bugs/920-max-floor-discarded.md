# Bug 920: FIX discards a MaxFloor of at least OrderQty

Status: fixed.

**Found by.** A review against the FIX 4.4 specification.

**Symptom.** An order of 500 with MaxFloor 500 could not be raised to 5,000 with the same MaxFloor. Without the field the replace succeeded, and the book showed all 5,000.

**Cause.** The parser dropped a value that had no effect at the order's entry.

**Fix.** A MaxFloor from 100 stays with the order. A replace may state another one if neither limits its quantity.

**Test.** `OrderAttributesTest.shouldKeepAMaxFloorThatOnlyALaterQuantityExceeds`.

**Cost.** A replace that raises MaxFloor together with OrderQty now gets ReasonCode 105, because a partition cannot change a display quantity.
