# Bug 11: A FIX mass cancel with a Side is refused

Status: fixed.

**Found by.** A review of the documented limits against the requirements.

**Symptom.** The request got ReasonCode 106, although cancels are never refused.

**Cause.** Partitions have no mass cancel of one side.

**Fix.** The shard cancels each covered order, unanswered ones included, and reports when all have closed. An order belongs to the first
such request, so repeats add no work. Bug 282 bounds the work of one input.

**Test.** `SideMassCancelTest`.

**Cost.** One native cancel per order. So a covered order can trade until its own cancel is sequenced, though never after the
OrderMassCancelReport, nor with a later order of its session.

That breaks no released promise. "A covered order never trades" in the matching rules is about the orders that a native mass cancel covers,
from its position in a partition's journal. The FIX guide of fbfc45e says of a Side only that it is refused, and then all those orders kept
trading. A Side in the matcher was not built: it knows no short sales, and bounded steps would need an order list per session, symbol and side.
