# Validating FIX from the dictionary

## Problem

The gateway checked only the fields that it read. On a running cluster, `55=LEN|65=B` traded `LEN`, an order with EffectiveTime six hours ahead filled at
once, and `167=OPT` bought the stock. Philadelphia's parser splits at every SOH, so EncodedText could add or hide a TimeInForce. Its timestamp object kept its
era after the year 0000, and all sessions shared one: a single Heartbeat locked every member out of the shard.

## Where the rules live

| Option | Outcome |
|---|---|
| A list of dangerous tags in the parser | Rejected: whatever the list forgets is dropped silently, which was the defect |
| QuickFIX/J's `DataDictionary` | Rejected: it needs QuickFIX/J's messages, which allocate per field |
| Code generated from the dictionary | Not tried: a build step, for a gain that the figures below do not ask for |
| **The shipped XML, expanded at the start into an array of rules per message type** | Kept |

Engines ignore unknown attributes, so one file serves members and the gateway. It lists the refused fields of an order too. That makes it 1,100 lines
instead of 313, but lets the gateway tell valid FIX that it does not support from invalid FIX. The first gets an ExecutionReport, which an order management
system shows as a rejected order. A session-level Reject often leaves the order pending there.

The refused tag is in Text only. A new custom tag would make every engine with the released dictionary reject the report. The same trap caught
QueuedMicros, which was first added to OrderCancelReject as well; the validation in `RandomFaultsTest` found it.

## Which fields have no effect

Refusing is the default, and a field is ignored only if it describes the order's origin. Doubtful cases:

- **SecurityID.** The exchange has no CUSIPs or ISINs, so it cannot see that one contradicts Symbol. Only source 8 with the same symbol passes.
- **SecurityExchange, ExDestination, DeliverToCompID.** Another value may mean another venue or listing. Only `WEX` passes.
- **Allocations and commissions** change no execution, but are instructions that nobody would carry out. Refused.
- **Cancels** are checked only for the fields that they need, even if the rest is invalid FIX. The Side of a mass cancel is the exception: ignoring it cancels
  too much, and implementing it in the shard would take a scan of all the session's orders for each request. It belongs in the matcher.

Writing the test that sends every field showed an older bug: `110=1.5` and `110=99999999999` were accepted, because "out of range" was -1.

## Speed

The reader now finds fields in place instead of copying each into a buffer of its own, which pays for the validation. One thread read, validated and parsed a
buffer of 90 new orders and cancels as the load generator sends them. The figures are thread CPU time per message, the best of 12 rounds, in alternating runs
on a machine with a load average of about 60 on 32 cores.

| | Run 1 | Run 2 | Run 3 | Allocated |
|---|---|---|---|---|
| Before, without validation | 701 ns | 1,049 ns | 696 ns | 0 |
| After | 603 ns | 737 ns | 626 ns | 0 |

The two changes were not measured apart. Numbers and timestamps are converted twice, once to check them and once to use them.

## Logons

A refused Logon used to get a Logout with MsgSeqNum 1, which an engine counts. Now a connection that names no session is closed without a message. One that has
authenticated gets a Logout with the session's next number, journaled like any message, because a member cannot read the exchange's log.

Not built: reversing the routing fields in a Reject, and queueing the messages that follow a gap. The specification allows dropping those, and the stored
Reject has no room for six more fields.
