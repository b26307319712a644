# The duration and reliability of CI

The problem: `.ci/run` must pass on 2 cores and be quick on many, and the code had grown by half. The figures are single runs on a
shared machine, so only large differences mean anything.

| Change | Before | After |
|---|---|---|
| Simulated replicas reserve no orders: `FuzzTargetsTest` | 103 s | 7 s |
| The same: `BadPeerTest` | 33 s | 5 s |
| The same: the gateway's `LoginTest` | 11 s | 1 s |

Those tests used the default settings, so every simulated replica allocated memory for 1.5 million orders. The first response had been
to raise the fuzz timeout.

Modules now build in parallel, and there is one system test per four cores instead of eight. Neither was measured alone.

At the time, a whole run took 13.5 minutes on 14 cores that other work kept busy.

## Failures by chance

A release was refused because `FixIT` timed out once. The CI server keeps about the last 4 kB of output, which was Maven's list of
modules, and Maven truncates the message of anything but an `AssertionError`. So a failed system test now throws one that has the
nodes' last log lines and the status, and `.ci/run` prints it last. The lines are merged by time, because the last 4 kB of
logs in sequence would show only two nodes.

Reading the tests found these races. None was seen to fail.

| Race | Fix |
|---|---|
| Ports were reserved within one JVM, in the range of ordinary clusters. Probing for a free range bound other tests' ports for a moment | A range of their own, with a listening socket as each block's lock |
| Selenium chose the driver's port freely | It gets a reserved one |
| One reading of the status can fall into an election, or miss a node that takes 2 s to answer | Poll for the primary, or for the count of ready nodes |
| `RecoverPartitionIT` took replica 0's journal for the longest | Compare all three |

To provoke failures, the whole suite ran on four CPUs with one, two and four tests at a time. Nothing failed.

Two risks remain by choice. The one-second limits of `wex check` and `wex chaos` are promises, so a machine that stalls for that long
fails them. And a single order that falls into an election gets `BUSY`; a retry in the tests would hide one on an idle cluster.
