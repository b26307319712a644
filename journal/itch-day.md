# The ITCH feed's day

## Problem

The feed announced the open at the journal's first input. Every day but the first starts closed, so readers saw an open, every symbol trading and
a close within a millisecond, and a second open later. Nothing ended the session, and timestamps wrapped at 19:00 in New York.

A sequence number must mean the same on every publisher and after every restart. So whatever replaces this must be a function of the journal.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| When does the first day open? | At its first order: a day without orders would never open. At its first input: the directory would follow the open, and the specification treats a symbol without a trading action before the open as halted | The primary journals an opening input after the listings. The matcher ignores it |
| When does a day end? | At the close: an operator may open again. When a publisher gets the next day's configuration: one that is behind would give `E` a sequence number that another gave to a deletion | `next-day` journals a command with a reserved ID. It needs no new input type or matcher state, and the primary refuses later commands |
| Which time zone? | A publisher's own setting: an edit would change replayed bytes. The zone's name in the journal: hosts can have different time zone databases | The journal's first input has the UTC offset, the next transition and the offset after it |
| What about a day that the previous version started? | A new session name: readers that log in with a blank session, as most do, would resume at a number with another meaning | That day keeps the old events and UTC. It costs four conditions in `DayAnnouncer` |

Nasdaq sends state `T` hours before the open, because it trades from the start of system hours. This exchange accepts no order before the open, so the states
directly precede `Q`. The close sends no states, since a closed symbol is not halted.

A timestamp is what a local clock shows. Counting from the trading day's own midnight fails for the messages of the evening before, when `next-day` runs.

## Checked

A cluster of the previous version traded, halted a symbol, closed and opened again. After the upgrade, its publisher discarded the old files, replayed the journal and
served the same bytes.

The conflated feed had the same false open for up to one feed interval, because the listings preceded the close in the journal. The close now comes first.
