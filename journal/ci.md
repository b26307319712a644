# The duration of CI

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

A whole run took 13.5 minutes on 14 cores that other work kept busy.
