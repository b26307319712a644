# The age of a book on its reader's clock

## The problem

Only relays measured age, with a probe to their parent, and turned it into stale marks. That left three holes.

- A subscriber whose own link or thread was slow had old books without a mark: 5 to 7 s behind a link of 300 ms ([bug 124](bugs/124-late-books-in-a-surge.md)).
- A relay that lagged stayed ready, so its readers stayed or returned while another was current ([bug 377](bugs/377-return-to-a-lagging-parent.md)).
- The load generator is such a subscriber. `wex check` could not tell its backlog from the feed's, and was often inconclusive.

Packets limit a relay, so the fix could not add any to a healthy subscriber.

## Options

| Option | Result |
|---|---|
| One echo per probe, as between relays | Not built for subscribers. The age grows by the probe interval, so 100 ms of precision costs ten more packets a second |
| The server's wall-clock time in each update | Not built: it needs synchronized clocks |
| **The probe tells the server the reader's clock** | Chosen. A probe that was sent at P and read at A proves that the reader's clock is at least P - A ahead. Any later time converts with that, less 200 ppm of drift, and errs old |

So every write has a confirmation, and probes are rare: with a pong at most every 250 ms, and otherwise every 4 s, in place of the heartbeat. A write gains 26 bytes.
The server uses the better of the last two probes, so that one retransmitted probe does not make all books old.

- **One time per connection is not enough.** A pass over 1,000 books can take a slow reader seconds, and the book that it has just read would count as stale. So each write starts with the time of its own updates.
- **A round cannot serve as the pass.** Each interval restarts it, so a slow reader's never ends. `ProbeEcho` counts the visits itself, for subscribers and child relays alike.
- **Relays still mark.** With one time per connection, a slow partition would make the books of all others stale, and a WebSocket client without probes would learn nothing. So a link that is a second
  old is *overdue*: its books are sent as stale, and leave the minimum. That bit is kept apart from the parent's marks, which removed `LagMonitor` with its list of own marks, its two timers and its hooks.
  The client's limit is 0.5 s above the relay's, so that the marks come first.
- **The publisher's age is now included.** It was taken as 0. A backup's and a sibling's delay followed with [bug 1124](bugs/1124-age-omits-backup-and-sibling.md).

## Moves

Reporting lag as a missing partition would have needed no new code. But it moves all readers within 50 ms to a sibling that may be at 0.9 s, and then back. Instead each reader waits a random time, and
moves only to a server under 0.5 s, counting the round trip of its own attempt. A saturated reader's attempts are slow too, so it stays. In simulation, 20 subscribers leave one by one within 4.5 s.
With the other relay at 0.6 s, a subscriber stays, and makes at most six attempts in 40 s.

## The check

The generator dates each stale record at the book's expiry in the library, so `FEED_STALE_MARK` needs no allowance. For `FEED_CATCH_UP` it records the time for which its last complete poll is over 40 ms old.
That covers a backlog as well as a pause. The deadline moves by that time, and there is no undecided case. A thread that is saturated throughout therefore checks little, which `unread_ms` shows.

Two wrong turns:

- The generator first judged expiry by its event loop's cached time, and the library by the clock. A starved thread then missed expiries: 1 to 1,007 false violations in each of three surges. It now refreshes the time for each record.
- `SlowPathTest` found ages that were too low, 68 ms for an event of 440 ms. The simulator let a write leave at the start of its iteration, before the CPU time that its timestamp included. Those tests now delay the writes.

Single runs of half the surge (750,000 messages/s, 2,500 subscribers) on 16 CPUs of an overloaded host, on which the generator ran up to 11 s behind its schedule:

| Version | Feed verdicts |
|---|---|
| d7052dd | Three runs, all with violations of `FEED_STALE_MARK`: 1, 7 and 1 |
| This | Two runs, and one at half that rate: no such violation and no undecided case. One run had 37 late books of resumed subscribers, while all publishers logged that they were behind |

The healthy group's thread had 12 s of unread time in each, of about 25 s.

The cost, from `benchmarks/subscribers 2500 150000 15` on the same host, run alternately. All six runs checked clean:

| Version | Edge relay's CPU, % | Healthy staleness p99, ms | Slow readers' catch-up, ms |
|---|---|---|---|
| d7052dd | 55, 58, 49 | 270, 373, 254 | 516, 550, 436 |
| This | 53, 59, 54 | 195, 140, 166 | 569, 555, 542 |
