# Recovering a partition that has lost saved entries

**Problem.** After a double fault the journal ends before what members have seen. Removing `halted.txt` only halted the partition
again. With the gateways restarted too, it would have given new reports the numbers of lost ones, and a member that resumed after
report 7 would have silently skipped the new reports 6 and 7.

## Numbers

| Option | Why not |
|---|---|
| Keep counting, and send a notice | A resume position after the notice is ambiguous: the member may have seen the lost report or the new one |
| Pad each stream up to what was seen | After a site-wide power cut no node knows that. A safe bound is the resting order count, for every session |
| Add a recovery count to the login | Clients of the first release would not send it |
| **Move every counter to a new range** | Chosen |

A counter becomes `recovery * 10^11 + ordinal`. The ordinal keeps counting, so the report store still finds a block by division. The
gateway sends a second `StreamOpened` before the notice, which the existing client library already takes as a new position, so the
library did not change. The epoch moves in the same way, which tells gateways and publishers of a recovery without a new message.

The fuzzer then showed that one peer message with a huge epoch looked like a recovery and restarted the publishers. A replica now takes
an epoch of a new range only while it is itself recovering.

ITCH sequence numbers cannot jump, so the session gets a new name.

## Open orders

All are canceled within the one input. Other bulk cancels run in steps, but between steps a new order could trade with one that its
owner had seen canceled. The stall does not matter in a partition that has just been down.

## Files

Editing the three directories in place would have needed knowledge of every file, and would have overwritten the evidence. They are
renamed instead, and the chosen journal is copied entry by entry. The price is disk space and a replay of the whole day, which a halt for
differing state hashes needs anyway.

The command works on each host's files, because halted replicas exit. A halted mode that served only the operator channel would save
logging in to three hosts, at the cost of a second life cycle for nodes.

## A wrong report

The first report gave the loss as starting at the end of the best journal. The system test showed that the primary that halts has
already appended its own first entry, 36 bytes, and it may have accepted more. The loss now starts where the seen epoch ends.
