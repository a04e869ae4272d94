# First-use audit

The README and docs were tried in fresh clones, as a new user who is not root, starting from empty Maven repositories.
The machine had 32 cores and a load average of 40 to 90. The audit is partial; see [Not checked](#not-checked).

## The test suite and the demo

All at commit `5d80ccb`, one run each.

| Command | JDK 17 | JDK 25 | JDK 17 on 2 cores |
| --- | --- | --- | --- |
| `./mvnw verify -Dmaven.test.failure.ignore=true` | 20 min 45 s | 20 min 40 s | Not run |
| `./mergeq demo` | Passed in 76 s, with the build | Passed in 50 s | Passed in 62 s |

On each JDK, one of 999 tests failed, and the two in `BazelRecipeIT` were skipped. The failure was
`CommandBuildExecutorTest.mergeConflictFailsWithoutATarget`, whose expected report lacked `mergeFailure`. Commit `59f5143`
updates that expectation; this audit did not rerun it.

The slowest classes on JDK 17 were `FaultTestIT` (84 s), `RemoteFaultTest` (68 s), `BatchSubmissionTest` (60 s),
`RecoveryIT` (53 s) and `ClusterLifecycleIT` (51 s). The modules `coordinator` and `cli` took 12 of the 21 minutes.

## Commands that worked

At commit `6498161` on JDK 17, with `--base-port` added to `cluster up`: the local cluster, the first change on git,
`submit`, `status`, `list`, `cancel`, `explain`, `logs`, `events`, every control, adding and removing a user, the HTTP API's
first example, `/metrics`, backup and restore, `cluster init`, `workload generate`, `workload import` and `simulate`.

No relative link or anchor was broken, and the README listed every page.

## Findings

| Finding | Fix |
| --- | --- |
| The configuration and deployment pages gave the default of `policy` as "the default policy" | They name `adaptive` |
| The `verify` and `simulate` examples read workload files that no earlier command created | Each generates its file |
| CONTRIBUTING.md said that `./mvnw verify` is all that CI runs | It names `models/check` and the skipped Bazel test |
| The testing page omitted Bash from the suite's requirements | Added |
| The README says that a change needs about 32 build minutes; `docs/latency.md` measures 40.6 used | Open |
| `docs/latency.md`: the cluster-against-simulator table has no commit of its own, seed or command for the leader's kill | Open |
| `docs/web.md`: the estimate errors have no commit | Open |
| `docs/planner-performance.md`: the measured workloads came from a generator outside the repository, and the profile of the cold round has no command | Open |
| `docs/planner-performance.md`, `docs/promises.md` and `docs/storage.md` name a commit plus a patch or flag, not one commit | Open |

## Not checked

- `./mvnw verify` on 2 cores, on an idle machine, or at any commit after `5d80ccb`.
- Deployment on several machines, systemd, adding a worker and replacing a coordinator.
- The examples of a targets file, a build script and Bazel; the web page and the event stream.
- `replay` and `verify` outside the demo, the benchmarks, the long fault runs and `models/check`.
