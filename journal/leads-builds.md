# Leads on builds and recipes

Models, as testers of release 0.4, left these suspicions untried.

| Lead | Outcome |
| --- | --- |
| A build can write to its running command | Real, and [fixed](bugs/builds-change-truncates-job-command.md) |
| Status 75 inside `$(...)` becomes 1 | Real, and fixed. `ShellScriptTest.keepsExitStatus` |
| An outage of the LFS server fails valid changes | Real, and fixed. `CheckoutContentTest.onlyAMissingLfsObjectFailsTheBuild` |
| A renamed default branch stays cached | Real, and [fixed](bugs/builds-default-branch-name-is-stale.md) |
| npm: one test runner at the root runs nothing | Real, and [fixed](bugs/builds-npm-root-runner-runs-nothing.md) |
| npm: `overrides` and peer dependencies are ignored | Not any more. The recipe gave both edges for a peer dependency, and for a packed library whose dependency an override redirects to a workspace |
| Maven: a second POM in a directory | Real, and [fixed](bugs/builds-maven-second-pom-missed.md) |
| Maven: a module that `dependencyManagement` substitutes | Real by reading: a remote artifact's dependency on a module is in no POM of the repository. [Fixed](bugs/builds-maven-remote-artifact-hides-module.md) |
| Maven: a test against a deployed snapshot | The build selects every module that the graph reaches, so this needs a missing edge such as the previous one |
| Bazel: `--aspects` | Real, and [fixed](bugs/builds-bazel-aspect-tool-missed.md) |
| Bazel: `--run_under` | With a label, every rule depends on it in the printed graph. A plain path in `.bazelrc` that a rule also owned affected only that rule, and now affects all. `BazelRecipeIT.buildOfAffectedTargetsFindsEveryBrokenFile` |
| Bazel: `local_path_override` | Not any more. The module's files had no owner in the printed graph, so they affect all targets. Bazel's own modules were replaced by empty ones for that run |
| Bazel: packages in submodules are hidden | Every build includes their rules, and a rule that needs one depends on `unknown-input`. Read, not run |

A file with `*` in its name beside a nested module made the graph of the Maven and npm recipes invalid. It now has no owner, and so affects all targets (`RecipesIT.mavenModulesAreTargets`).

## Runs of the manual

| Run | Result |
| --- | --- |
| `maven.py targets` with a cold `$HOME`, the default sandbox and the default timeout of 1 minute | The right targets, in 24 s for the first submission and 11 s for the second. It depends on the speed of the Maven repository, so the manual keeps `5m` |
| Upgrade of a paused local cluster from 0.4 with the npm recipe | A pending change that broke only the root's test was widened to `*` and failed. Later changes got the target `.` |
| The same with the Bazel recipe | A pending change that broke a rule through another repository was widened to `*` and failed. Later changes got that edge |
| As an ordinary user, in a new clone of 19b9ccbc | The README's demo and simulated cluster work. Without access to `/dev/net/tun`, the first command of [git.md](../docs/operators/git.md) exits with status 2 and the remedy. With `--sandbox-network none`, which that page now names, a C change landed and a defect failed |
