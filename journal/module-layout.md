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

## One JSON library on a node

Nodes and operator commands had both Jackson jr and Jackson's databind. Writing and reading one record in a new JVM took 101, 147 and 103 ms with jr, and 313, 274 and 298 ms with databind
(first-tier compiler only, on a loaded machine). Every operator command would pay that difference, the kill switch included, so jr stays and the last two users of databind moved to it.
The test tools keep databind, in `lib/testing`: their summaries and digests need its naming strategy, converters and access to private fields.
