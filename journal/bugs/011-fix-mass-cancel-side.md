# Bug 11: A FIX mass cancel with a Side is refused

Status: fixed.

**Found by.** A review of the documented limits against the brief.

**Symptom.** The request got ReasonCode 106, although cancels are never refused.

**Cause.** Partitions have no mass cancel of one side.

**Fix.** The shard cancels each covered order, unanswered ones included, and reports when all have closed. An order belongs to the first
such request, so repeats add no work. An index by symbol and side is built only for sessions that use it.

**Test.** `SideMassCancelTest`.

**Cost.** One native cancel per order, all in one input: in one run on a loaded host, 100,000 delayed another member's reply by 1.4 s. One
difference from other mass cancels remains: a covered order can trade until its own cancel is sequenced, though never after the
OrderMassCancelReport. Removing it needs a Side in the matcher's mass cancel.
