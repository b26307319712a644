# Changing reference data between days

## Problem

After a split no command could set a reference price, so the collar rejected every order. Editing a stopped cluster's files was accepted
and half ignored: a new primary journaled the symbols that its matcher lacked and nothing else. A renamed symbol then traded under both
names, and the old one could not be halted, because commands looked only at the files.

## Who resolves a difference between files and journal

These options were compared by reasoning, not built.

| Option | Verdict |
|---|---|
| A node refuses to start on differing files | An operator edits a running cluster's files before publishing them. A node that crashed meanwhile could not come back |
| A new primary applies its files | Its files may be older than the journal, half edited, or edited on one host only. Each failover could then change limits, with no operator in the audit trail |
| Nodes run on a private copy of the published files | Edits of settings and TLS on a stopped cluster would stop working |
| **The journal stays in force; one comparison reports the differences, and only a command journals them** | Chosen |

`ReferenceData.listDifferences` is a pure function of a configuration and a partition's status. The primary runs it on a worker, to journal
a command and to raise an alert. Commands run it to refuse a change before any node stores it, and `status` and `open` run it on the local
files. Comparing old files with new ones cannot do that job: after an edit of a stopped cluster, the nodes' old files are the edited ones.

`wex cluster start` publishes the edits only if it has started every node, since only then are they certainly finished.

A new primary still journals two things by itself: the listings of an empty day, and the rules of a session that has none, which would
otherwise trade without limits or kill switch. It no longer adds symbols later. It cannot see that an edit has moved a symbol
from another partition, and would have listed it a second time.

## Delisting keeps the book

Listing indexes are stored in orders and snapshots, and a retry of an earlier order must still get `DUPLICATE`. So a delisted symbol keeps
its book and its route until the next day, and is only closed. A rename is a delisting and a listing, and needs nothing new in
gateways or feeds. Listing the symbol again returns it to the same partition, where its sequence numbers continue.

The gateway's directory had assumed that symbols are only appended, and skipped its update when their count was unchanged. It would have
missed every rename.

The file alone cannot express "back to the listed price" after a day of trades, because it would not change. So `set-reference-price` also
journals the price explicitly.

## A removed member leaves a record

Deleting only the rows had two faults. `add-member` takes the highest session number plus one, so a new member could have got a removed
one's number, and replayed its reports. And a second close on the same day would have exported trades without the member's name.
`removed-sessions.csv` keeps each number with its member.

## Reading reports without a login

`wex order reports` logged in, which fenced the member's own connection, or its drop copy's.

| Option | Verdict |
|---|---|
| A read-only kind of login | A new case in the member protocol, the gateway's connection limits and the client library |
| Matching the journal again, as the trade export does | Replays every member's day to print one session |
| **Subscribing at the primary, as a gateway does** | Chosen. Nodes needed no change, and FIX sessions can be read too |

## A command's day

A past day's directory has the live cluster's addresses and secrets. A command there fetched the newest files, overwrote that day's, and
then acted on the live market. A marker file now makes it read-only. An ordinary copy of the directory from yesterday has no marker, and
cannot be told from a backup, so a command also refuses to follow the cluster to another day unless `--day` names it.

## Input files

Three headers for the collar column, and a `members.csv` that had lost its rows, each turned a protection off without a message. Refusing
every unknown column would refuse a screener's export, so only a column that resembles a missing one is refused. The first rule, one typing
error in the first word, took `Dollar Volume` for `collar_percent`; the first letter must now match.

Names that differ only in case are refused when they are added, not when a cluster's files are read, because existing clusters may have them.

Of 594 variants of twelve input files, none crashed a reader and one was misread: a total row became a subscriber group. It is now refused.
Integers in scientific notation, thousands separators and decimal commas stay refused, with line and cause.
