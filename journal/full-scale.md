# The rate decision at full size

## Questions

One machine cannot hold 250,000 subscribers' sockets and packets, and one edge relay says nothing of three tiers or of the slowest of many hosts.

1. Where does the time go at 1.5 million messages/s with 250,000 subscribers at 100 ms, and which hosts are last?
2. Does the run check clean, also with faults at the peak?
3. Does a window that ignores pauses end the refusals of [half-idle small machines](small-machines.md)?

The smallest cluster that answers them has 4 partitions, 8 gateways, 24 edge relays, 8 hosts of members and 18 of subscribers, with publishers and inner relays on shared hosts.
