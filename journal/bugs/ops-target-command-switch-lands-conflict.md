# The lander trusted the targets of the submission

Found by a model, as a tester. After the operator set `target_command`, a pending change had the target `app` and a new one `//app`. They conflicted, and both landed.
This is also the account of `git-chained-links-miss-target`, `git-invalid-graph-lands`, `git-path-loses-owner-change-lands-unbuilt`,
`git-unknown-graph-overtakes-change` and `builds-bazel-concurrent-glob-missed`.

## Cause
If a change modified the same paths as at its submission, the lander never read the graph. The graph can change meanwhile: with the setting, with the command's
program, or through two pending changes that are each harmless alone.

## Fix
Before each intent, the lander loads the graphs of the tip and of the group's last commit, which becomes the next tip. If they give a member a target that it lacks, or
leave one of its paths without an owner, it analyzes that member's commit, and widens the change if needed. If the last graph is invalid, it finds the first commit that makes it so.

| Option | Result |
| --- | --- |
| Store a digest of the setting with each change | Not built. It misses an edit of the command's program, and the other two bugs |
| Check only the tip's graph, and end a group at a new edge | Built first. It missed a path that loses its owner, and a glob whose first match comes with a later change |
| Analyze every commit | Not built. It runs the target command once per change instead of once per push |

## Cost
With a target command, each push waits for one run of it, and if that fails, its members get all targets. Until [rules version 5](../order-of-acceptance.md) a widened change moved to the end of the queue, so the later of two conflicting changes could win.
The tester's script expected the earlier one to win. No promise orders two changes that shared no target at their acceptance, and the later one may land before the lander
examines the earlier one, so that expectation was dropped: exactly one of them lands, and the mainline builds. A second reader, a model, agreed.

Test: `CurrentGraphTest`.
