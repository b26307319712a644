# The redesigned order path and feed on small machines

## Questions

One machine cannot answer these, because loopback has no packet limit, no round trip of 3 ms and no neighbors.

1. Do one flush policy and one window, developed on loopback and in simulated time, work where each packet costs CPU time in a tunnel? The last release refused 1.4 to 2.9% of half the surge there.
2. Does work leave a slow machine, and stay put otherwise, when the slowness comes from a real hypervisor?
3. How many subscribers at 100 ms can one 4-core edge relay serve with datagrams, and how many with TCP?

The smallest cluster that answers them runs half the surge: 2 partitions, 4 gateways and 4 load hosts, which is 14 machines. The third needs four more, for the publishers, the relay and two hosts of subscribers.

A second, shorter series asks the same of the retuned flush interval, window and feed pacing, which the first series prompted and only a simulation has checked.
