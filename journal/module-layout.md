# Grouping the modules, and keeping the test tools off the nodes

The problem: 19 modules lay side by side in the root, and `wex-cli` held 13,800 lines of load generator, fault injector and checker, which every node
had on its class path.

The modules moved into `libraries`, `nodes`, `cli` and `testing` with their artifact names unchanged. The hard part was a cycle: `wex demo` and `wex chaos`
start clusters with the classes behind `wex cluster start`, and the installation that `cli` builds must contain both.

| Option | Verdict |
|---|---|
| The test tools depend on `cli`, and add their jars to its output | Rejected by reading. One module would write into another's `target`, and the archive and shell completion would be built by the test tools |
| A service loader for subcommands | Rejected by reading. It leaves the same cycle in the build, and adds a scan to each command's start |
| **A `launcher` module below both** | Chosen. It has the eleven classes that create a cluster directory and run its processes |

The launcher script adds `lib/testing` for every command but `node`. `Wex` names the tools' classes only inside a method that `node` never calls,
so a node loads none of them.

Two tests drive the tools through the whole command line, and so stay in `cli`.

## Packages of at most 25 files

The problem: 13 packages had 26 to 56 source files, and seven packages of tests had up to 64, so package-private hid little. A throwaway script took every
reference from the compiler, moved the classes, and made public only what another package uses.

| Option | Verdict |
|---|---|
| Move the classes that nothing else in the package depends on | It gives no cycle, but the coordinating class stays behind and calls into them. Used only for the load generator's `run` |
| **Move the lower layers out** | Chosen for most. It made 860 members of main classes public, 400 of them in the gateway and the FIX gateway, whose classes call each other densely |
| Move `EventLoop`, `Connection`, `Clock` and `Frame` too | Rejected. Members' programs import them |

`Replica` moved into `consensus`, which left the interfaces in the module's root package. The warm-up initializes a package with its subpackages, starting from
a class, so it now names `StateMachine`. Naming `Replica` would have compiled, and silently left out the log and the storage.

Four groups of packages still depend on each other, 22 of 138 packages: those of `transport` and `protocol`, whose root packages are the published API and also use
their subpackages; those of `matching`, around `MarketState` and `OrderBook`; and `partition` with its `admin`. The modules have no cycle.

## Counts that did not fall

The goal was half as many detectors, estimators and duration constants in the nodes and libraries. It was missed.

| | Commit d7052dd | Release 0.4.0 |
|---|---|---|
| Duration constants, by their unit suffix or type | 264 | 329 |
| Classes named `Detector`, `Watchdog`, `Monitor`, `Probe` or `Prober` | 21 | 24 |
| Delay and rate estimators, by reading | 7 | 10 |

One `FailureDetector` and the `Timeouts` record replaced the private timeouts of the order path, but auctions, the standby site, datagrams and the feed's freshness brought
their own. Many constants have the same value for unrelated reasons, and merging those would only tie them together. `RoundTripProbe` stays, because `FlushPolicy` needs its samples.

## One JSON library on a node

Nodes and operator commands had both Jackson jr and Jackson's databind. Writing and reading one record in a new JVM took 101, 147 and 103 ms with jr, and 313, 274 and 298 ms with databind
(first-tier compiler only, on a loaded machine). Every operator command would pay that difference, the kill switch included, so jr stays and the last two users of databind moved to it.
The test tools keep databind, in `lib/testing`: their summaries and digests need its naming strategy, converters and access to private fields.
