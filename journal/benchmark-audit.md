# Is the surge as hard as it was?

**Problem.** Releases are compared by `benchmarks/surge`, and each runs its own generator. A change to the generator can therefore improve the figures without improving the exchange.

## Histories in memory

Commit 3b5df36f kept a local run's histories in memory until the run ended. d7052dd wrote them during the run, to the disk of the journals, and [that disk sets the median](disk-bottleneck.md).
The change removed 105 of about 480 MB/s from it, and no member gains from that. It is reverted: every block is written as soon as it is full. Figures of the surge between the two commits are too good by an unmeasured amount.
The histories have since become [smaller](history-size.md), with the same content.

## Everything else

The scripts, the generator and its defaults were compared line by line with d7052dd's. A default that every member or subscriber gets stays. A change that only the benchmark gets is reverted, unless it merely lowers the generator's own cost or lateness.

| Difference from d7052dd | Effect | Verdict |
|---|---|---|
| The cost estimate that assigns sessions to gateways was fitted to this release's writes (d250db15, ce59af6f). d7052dd already balanced them | The busiest of six gateways got 315,000 messages/s instead of 364,000. No member's library knows those rates | **Reverted**, with the thread count that depends on it. The effect on latency was not measured |
| The generator warms itself up for up to 12 s instead of 3, against a stub | The cluster receives nothing, but is idle for longer. A cold generator sends late | Stays: the same requests leave closer to their intended times |
| That warm-up includes reconnections | None in the surge. In a gateway's failure, a member's first failover runs colder code than the generator's | Stays. Failover times are those of a warm client |
| Smaller allocation buffers, expiry checks in slices, times of gaps rounded to 131 µs, and a sender that parks while its library batches | A cheaper generator | Stay |
| Subscribers use UDP where it works | Cheaper relays | Stays: the client library's default. `--feed-transport tcp` gives the former |
| The library batches writes by itself. Off loopback, that replaces the generator's 250 µs | The wait counts as latency | Stays: the library's default |
| An order may be 25 ms in transit, besides its 5 ms in queues | A late order counts with its latency instead of as refused | Stays: the cluster's default |
| 32 cores get six gateways instead of eight, and so six senders | | Stays: the cluster's default |
| Each session keeps a second connection; subscribers also measure each book's age | More work | Stay |
| `wex check` excuses the time for which a subscriber thread left sockets unread for over 40 ms. It had excused pauses of over 50 ms | Not in the latency or staleness figures | Stays, and the check prints the total |

Unchanged: `benchmarks/surge` and `common.sh`, apart from where it looks for `jq`; the ramp and the peak; Poisson arrivals; the mix of 46% enters, 43% cancels, 8% replaces and 3% marketable orders; the weights of symbols and sessions, and so the
hot symbol and the hot session; prices, sizes and 64 levels; the subscribers' mix; timing from the intended send time, with refused and unanswered requests infinite; and the history's requests, reports and books.

## Later changes to the scripts

`benchmarks/common.sh` takes `WEX`, `LOAD_WEX` and `SKIP_CHECK`. Without them, `benchmarks/surge` runs the same load and check as before.

`benchmarks/surge-costs` now samples at the lowest priority, because its own sampling took CPU time from the generator. That makes its runs slightly easier, by an unmeasured amount. Both builds of the manual's rows with CPU time withheld had
the change; the [tables from before](surge-time.md#before) did not.

To rebuild the generator of those comparisons, take c99d415, let `HistoryFile` write without `WriteDeferrer`, and use this release's cost estimate in `SessionPlan` and target utilization in `SenderSettings`.
