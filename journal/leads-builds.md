# Leads on builds and recipes

Models, as testers of release 0.4, left these suspicions untried.

| Lead | Outcome |
| --- | --- |
| A build can write to its running command | Real, and [fixed](bug-builds-change-truncates-job-command.md) |
| Status 75 inside `$(...)` becomes 1 | Real, and fixed. `ShellScriptTest.keepsExitStatus` |
| An outage of the LFS server fails valid changes | Real, and fixed. `CheckoutContentTest.onlyAMissingLfsObjectFailsTheBuild` |
| A renamed default branch stays cached | Real, and [fixed](bug-builds-default-branch-name-is-stale.md) |
| npm: one test runner at the root runs nothing | Real, and [fixed](bug-builds-npm-root-runner-runs-nothing.md) |
| npm: `overrides` and peer dependencies are ignored | Not any more. The recipe gave both edges for a peer dependency, and for a packed library whose dependency an override redirects to a workspace |
| Maven: a second POM in a directory | Real, and [fixed](bug-builds-maven-second-pom-missed.md) |
| Maven: a module that `dependencyManagement` substitutes | Real by reading: a remote artifact's dependency on a module is in no POM of the repository. Partly fixed, see below |
| Maven: a test against a deployed snapshot | The build selects every module that the graph reaches, so this needs a missing edge such as the previous one |
| Bazel: `--aspects` | Real, and [fixed](bug-builds-bazel-aspect-tool-missed.md) |
| Bazel: `--run_under` | With a label, every rule depends on it in the printed graph. A plain path in `.bazelrc` that a rule also owned affected only that rule, and now affects all. `BazelRecipeIT.buildOfAffectedTargetsFindsEveryBrokenFile` |
| Bazel: `local_path_override` | Not any more. The module's files had no owner in the printed graph, so they affect all targets. Bazel's own modules were replaced by empty ones for that run |
| Bazel: packages in submodules are hidden | Every build includes their rules, and a rule that needs one depends on `unknown-input`. Read, not run |

## A module that a remote artifact depends on

A managed module with another organization's group id, which is how a patched library looks, now affects every module that uses a remote artifact
(`RecipesIT.mavenModuleThatReplacesALibraryAffectsTheUsersOfRemoteArtifacts`). A module of the project's own group still has to be declared, which that test shows as an expected failure.
Two complete fixes were rejected by reasoning. Treating every managed module so would make all changes of a typical project conflict. Resolving the dependency tree would need the network for each submission.
