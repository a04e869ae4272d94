# A change that gained an input at its landing lost its order

Found by a model, with the script of [git-chained-links-miss-target](git-chained-links-miss-target.md). Two changes each add one link of a chain, and a later one breaks the chain's destination.
The mainline stayed healthy, but the later change landed and the second link failed.

**Cause.** The fix of [git-joint-dependency-lands-unbuilt](git-joint-dependency-lands-unbuilt.md) gave all targets to a change whose commit adds an input that its submission did not find.
That moved it behind the later changes, even if its build had lacked nothing.

**Fix.** `OutdatedBuilds` examines every build that has the change in its tree, also those of its dependents. A build is outdated if the mainline has since gained a commit that reaches the
extended targets and that the build did not assume. Without such a build, the change lands. Otherwise the command `InvalidateBuilds` discards the builds of those heads, which keep their targets and their order.

The first version compared only paths. A model, as second reader, showed that an edit of a list of members, in a third target, can create the edge (`review-git-enabling-edit-lands-unbuilt`).
So if a build lacks any commit, the lander also applies the change to the oldest such base, and compares that graph with the one that would land.

| Option | Result |
| --- | --- |
| Ignore an input that the change's targets already reach | Not built. A dependent that has only the chain's start is not built with an edit of its destination |
| Give the change all targets in its position | Not built. Its landing refutes every later build, and after a change of the target command that happens once for each pending change |
| Move its dependents to the end with it | Not built. They would be built without the new input, unless all of them got all targets too |

**Limit.** A change whose new input is edited during three of its builds gets all targets and moves to the end, so that it cannot starve. So does one that affects a target which it
[does not list](ops-target-command-switch-lands-conflict.md), and any outdated one before rules version 4.

**Cost.** One new command in rules version 4. The check, with at most one more run of the target command, is made only for a commit with such an input.

**Tests.** `CurrentGraphTest`: `rebuildsAnEditThatAChainOfConcurrentLinksReaches` has its earlier expectation again. `landsAChainOfLinksOnBuildsThatHadEveryEditOfItsDestination`,
`rebuildsAChangeThatGainsADependencyOnlyAfterAnother`, `rebuildsOnlyTheDependentWhoseBuildLacksTheNewDependency` and `widensAChangeWhoseNewDependencyIsEditedDuringEachOfItsBuilds`.
