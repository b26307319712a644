# Bug 760: A flood of cancels keeps an auction running, and kills all publishers

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With syncs of 30 ms, or `max_sweep_orders = 20`, one session's cancels kept an opening running. No later symbol opened, and the publishers ran out of heap, again at each restart.

**Cause.** An auction ended only once its waiting cancels were answered. They arrived without bound, while its steps came only with each replication round trip. Mass cancels queued behind it in the same way. And a member that kept entering and mass canceling orders could keep an auction from starting.

**Fix.** Under rules 5, a waiting cancel does 16 of the auction's actions, and a held-up step of a mass cancel 256. The book is fixed before its covered orders are removed. See [auction-bounds.md](../auction-bounds.md).

**Test.** `AuctionFloodTest`.

**Cost.** New matching rules. A journal of rules 4 that already holds such a flood still replays with its queue.
