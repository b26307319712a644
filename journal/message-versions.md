# Letting messages grow

## Problem

A frame's header has a length and a type, but not SBE's block length or version, and every decoder was given the compiled ones. A new
field would have shifted or invalidated every journal, history and client. Five messages had worked around that with optional bytes
that were parsed by hand.

## Options

| Option | Cost | Verdict |
|---|---|---|
| SBE's eight-byte header after the frame header | 8 bytes on a 60-byte input, and a break of every released client | No |
| The agreed version alone selects the block length | Nothing per message, but every message of a version carries all its fields. A released `Login` also has two lengths within version 1 | Not enough |
| The frame's length alone | Cannot tell a payload from a new field, and reads a version 1 client's trailing bytes as fields | Not enough |
| The length, capped by the agreed version | Two comparisons for a current frame; a table lookup for an older one | Chosen |

The table of block lengths comes by reflection from the offsets that SBE generates. Generating it in the build would have needed a
second generator for the same numbers.

## What did not work

- The first rule took the newest version that fits. A `Login` that ended inside `cancelOnDisconnectMs` then logged in without the
  protection. A test that shortens each message by one byte showed it. A frame must now end at a version's boundary.
- A composite for the new fields of a request: SBE returns null for an absent composite, so each reader would need a check. They are plain fields.
- `Challenge` cannot announce version 2, because released clients compare that field with 1. The newest version is a new field after it.
- A plain heartbeat cannot send `replyCount` as its null value, because released peers take any fifth byte for the answer to a probe.

## Cost

An `OrderInput` grows by 13 bytes that only cancels and expired orders use, because the matcher reads inputs at a constant stride.

## Earlier matching rules

| Version | Differences from the next |
|---|---|
| 1 | Covered orders trade until a step removes them, and every `ContinueInput` goes to the oldest mass cancel. The notional value ignores the book. There is no total and no sweep limit |
| 2 | A session without rules trades as a member of its own; the change to version 3 cancels any orders of blocked members. A recovery skips sessions without rules, and later symbols and sessions count from 0. The debts do not refuse a fill-or-kill order for the levels that it reads, and the partition's has no bound. A replace is checked against the book with its total quantity. Each mass cancel runs a step at once, and an order outside a step counts for one that names its symbol, then for the one that covers the highest IDs. Only the marks of a session's first and last 63 logins are kept |
| 3 | A cancel or replace finds its target only by the first ID |
| 4 | Each copy of a member-wide mass cancel cancels the other sessions' orders. An auction is sequenced after its covered orders are gone, and waiting cancels do not advance it. Only day limit orders extend it, without an event, and it screens no order. Its time runs during a halt, a resumption without a delay keeps it, and the market's only postpones it. A waiting sell is valued at its limit price. Hidden and reserve shares count for a closing imbalance, and hidden ones for the reasons `PRICE_BAND` and `PRICE_COLLAR`. A reference price or an auction collar is no event. The bands' mean omits auctions, and a break can move them to an odd lot's price. A new reference price keeps breaks from lifting Rule 201. Renewed slices are part of a sweep's free depth |
