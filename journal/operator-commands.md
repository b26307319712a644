# Operator commands and live configuration

## Problem

A cluster ran one day from files that were read once. Operators need to halt, list, revoke and roll the day while it trades. There is
no coordinator, each host has its own copy of the files, and a node that was down must not return with a revoked password.

## The channel

| Option | Verdict |
|---|---|
| HTTPS on the node's HTTP port | Needs certificates before the first command, or sends a token in clear text by default |
| The existing ports | Puts operator logins on ports that members reach |
| The transport's handshake alone | Hides the secret, but new passwords would follow in clear text, and nothing authenticates later frames |
| **Handshake, then AES-GCM keyed from the secret and two salts** | Chosen. No forward secrecy; the JDK's TLS has no external pre-shared keys |

Messages are records as JSON, through Jackson jr. It silently turned a component `isValid = true` into `false`, because it takes the accessor
for a bean getter. Disabling `USE_IS_GETTERS` did not help, so `Operation` refuses such names.

## Where the configuration lives

| Option | Verdict |
|---|---|
| Push to every node | A node that is down misses it |
| In the partitions' journals | Puts passwords into journals, archives and every publisher's stream. Gateways do not read journals, and journals end each day |
| A register on partition 0's replicas | No node could start while partition 0 is down |
| **A register on all replicas: write two of every partition, read two of any** | Chosen. A start needs any one partition. A change during a partition's outage still spreads, but is reported as incomplete |

A plain "highest revision wins" loses one of two concurrent changes, hence the reservation step, as in single-decree Paxos. Reservations are not stored:
a store counts only where the reservation is still in memory, so a restart can only fail a change. Revisions are times, so that two
commands that never met do not pick the same number. This argument has tests but no model check, and the simulator does not run it.

The first version published from whatever replicas answered. On rereading, an operator who reaches only a cut-off replica would have undone a complete
change; a change now needs a read quorum.

Nodes poll over three lasting connections. A connection per poll would make garbage in replicas during a surge.

First version: `data_root` was shared, and a host with another value refused the files. But the checking guide tells users to set it per host, so
the line is now kept out of the shared text.

First version: files were parsed under the directory's lock, twice per start, so a host's nodes took turns. They are now parsed once, outside it, and
read again to detect a change. Start times on the shared machine were too noisy to give a figure.

## The next day

Nodes restart within their process, because `wex cluster start` leaves no supervisor. They switch at different moments, and an empty replica of the
new day must not copy the journal of a peer that is still on the old one. Deriving the links' password from the day fences every link at once. The cost is
a few misleading "wrong password" warnings during the switch.

Halts and kill switches carry over in `start-of-day.csv`, which the first primary journals. Sending them again from the command would lose them if
it died between the two steps. `next-day` requires the date: a new day starts closed, so a repeat of "next weekday" would skip a day.

## Exporting trades

Replicas store reports in blocks per session, so pairing fills from there needs a sort of the whole day. The command instead replays the journal through
its own matcher, where a trade's fills are adjacent. 4 million trades on two partitions: 7.1, 5.5 and 4.9 s with a 64 MB heap, of which 1.6 s is the
command without an export. Hundreds of millions were not run.

## Time on the event loop

CPU time of each task on the loop's thread, from temporary instrumentation. One run each: 30,000 messages/s, 4,000 symbols, 610 accounts, two
partitions, on 14 cores at a load average of 30 to 55. Ranges are over the two primaries or gateways.

| Task | First version | Second version | What changed |
|---|---|---|---|
| First halt | 7.2-8.7 ms | 1.3-1.7 ms | Encoders are loaded at start |
| Later halts | 0.2-0.4 ms | 0.2-0.4 ms | |
| Journaling a listing, limits or 2,000 collars | 2.6-10.0 ms | longest step 0.1-0.8 ms | 32 items per millisecond, encoded on a worker |
| Gateway: new listing | 9.5 ms | 4.0-5.2 ms | The unchanged configuration is applied once at start |
| Gateway: other changes | 1.1-2.7 ms | 1.1-1.9 ms | |
| `status` | 1.1-3.5 ms | 1.0-4.3 ms | |

The rest of the gateway's time for a listing was presumably spent encoding all 4,000 symbols again; it now adds only the new ones. A relay took 20 ms for a listing.
The effect on order latency was not measured, because the machine was saturated.
