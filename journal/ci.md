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

## Stages side by side

A run had grown to 1,413 s on 32 cores. Each module's unit tests delayed the compilation of the next, the system tests began after all of them, and the planted
bugs came last. `./verify` now builds once without linters, and then runs the linters, the unit tests with the planted bugs, and the system tests at the same time.

| Option | Verdict |
|---|---|
| The linting compilation as the only one | It took 153 s, on about two cores, against 24 to 35 s without linters. Every test would wait for it |
| **A second compilation into `target/lint`** | Chosen. It also keeps a quick build's classes from hiding a linter's finding |
| Class data sharing for short commands | `admin status` took 1.3 instead of 1.7 s of user time, and two other commands gained less, in single runs. Not built |
| One system test per three cores | Undecided. On 16 busy cores it starved the unit tests, so it is back at four |

**The whole has not been timed on a quiet machine.** On 16 cores that other work and the hypervisor shared, the unit tests took 15 minutes, and the system tests
ran only in parts.

Two causes of delay remain. Maven still tests the modules in the order of their dependencies, so `ReferenceEquivalenceTest` and the FIX module hold up all later ones.
And where Linux groups processes by session, each detached node gets as much CPU time as all the other stages together, whatever their priority.

`FixIT` ran its cases in series, because QuickFIX/J keeps sessions in a static table. New classes with the same CompIDs then closed each other's message stores.
Each test's sessions now have their own qualifier, and run concurrently.

## Less CPU time per run

A run took 14 minutes on 32 cores. In a run beside other work, the unit tests and then the planted bugs were one sequence of 756 s, and the system tests took 1,222 s.
A system test mostly starts JVMs: a cluster of nine nodes took 52 s of CPU time to become ready, and each command 1 to 5 s. The figures are CPU times of single runs on a loaded machine.

| Change | Effect | Verdict |
|---|---|---|
| No bytecode verification | The nine nodes took 51 s | Rejected |
| A class data sharing archive from a training run | 37 s | Rejected. It needs a cluster before the tests |
| **An archive of every class in the installation's JAR files** | 36 s; `cluster status` 0.7 instead of 1.1 s. Writing it takes 10 s | Chosen, for the tests only: an archive fits one JDK build |
| All of `java.base` in it too, or one compiler thread | No further gain | Rejected |
| No warm-up in the tests' nodes | Not tried. First orders would get `BUSY` by chance | Rejected |
| **`MarketState` lists its sessions from a bit set** | The slowest property of `ReferenceEquivalenceTest` took 43 instead of 89 s. Each section of each snapshot had scanned 65,536 slots | Chosen |

The archive requires compressed pointers. The commands whose heap may take half of a 128 GB machine run without them, and so ignored it until the tests asked for them.

With the saved time, ten system tests run at once on 32 cores. Their classes start in the order of their names, which puts the longest tests first.
The planted bugs now follow the linters instead of the unit tests. Profiles of three slow classes of simulated tests showed no function above a tenth.
