# Target analysis

## Conflicts through new edges

B edits `Y`, A makes `X` depend on `Y`, and C edits `X`. On the union of the graphs B affects `X`, but B was accepted with `Y` alone.

| Option | Result |
| --- | --- |
| Give every graph edit all targets | C depends on A but still not on B, and with Bazel most changes edit the graph |
| Widen B's targets when A arrives | The planner and the checker assume fixed targets |
| Give C one of B's targets that `X` depends on | The next change would inherit that target from C, so a common library would serialize the queue until it drains |
| Give C one target that B *edits* and that `X` depends on | Chosen. The conflict ends with B |

Only the last was built. `DiffAnalysisTest` compares it with brute force on 300 random queues. A target that gains a path, or
receives a renamed file, gets an edge to the path's earlier owners. The first version applied those edges to later changes
but not to the change itself, which a test of both orders found.

## The command prints a graph

A command that prints affected targets cannot be combined across pending changes. With Bazel, an `rdeps` query also finds nothing
for a `BUILD` file and fails on a deleted file. Comparing the whole graph before and after has neither problem, and costs a full
query for each tree.

## Input variants

Of 23 variants of the documented targets file, 13 gave the expected graph. Ten were refused with the cause: seven renamed a target
but not the dependency on it, two were not YAML, and one was empty.

## Details that the manual omits (release 0.4)

Conflicts are computed on the union of the mainline's graph and the graphs of all pending changes. If B edits `Y`, then A makes
`X` depend on `Y`, and then C edits `X`, C depends on both. A change's targets can therefore include a dependency that a pending
change edits, and targets that do not exist in the tree being built. The build command must ignore names that it does not know.
