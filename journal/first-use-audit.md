# First-use audit

The README and every page of `docs/` were tried in fresh clones, as new users who are not root, starting from empty Maven
repositories. The machine had 32 virtual AMD EPYC cores and other work on them, at load averages of 25 to 60, so wall times
are upper bounds. The commands ran on JDK 25 from commit `c6d56b6` on; the deployment on several machines ran on JDK 17.
Only ports and paths were changed.

## What was run

| Area | How |
| --- | --- |
| Local cluster, client commands, controls, users, an added worker, `replay`, `verify`, workloads, `simulate` | Every example |
| git | From an existing repository to a landed change; the targets file with CRLF and a byte-order mark; the build script; the Bazel recipe with Bazel 7.7.1, on one passing and one failing change |
| Several machines | The archive in seven network and mount namespaces, with host names and TLS: start, add a user, replace a coordinator under its old and under a new host name, back up, restore |
| systemd | `systemd-analyze verify`, `systemctl --root=/ enable`, and each `ExecStart` by hand as its `User`, with `no_new_privs`, a private `/tmp` and read-only `/usr` and `/etc` |
| Web page, event stream | Chromium on the three views with 19,000 pending changes; `curl -N` and `events --follow` |
| Reference tables | Routes and parameters against `/openapi.json`, metrics against `/metrics`, fields against generated files and the readers. Only `GET /v1/backup` was missing from its table |
| Mistakes | About 70 on the command line, 50 over HTTP and 8 in configuration files. None gave a stack trace or status 500 |
| Upgrade | A simulated cluster with 19,005 pending changes, a git cluster and TLS files, all written by `c6d56b6`, ran under later commits |
| Benchmarks, `models/check`, `audit/run`, long fault tests | Started, and stopped after 20 s. The short `fault-test random` and `fault-test load` ran to the end and held |

## Findings

| Finding | Fix |
| --- | --- |
| A coordinator could not move to another host name with generated certificates. The authority's key is discarded, and a second authority in `ca.pem` had the same name: handshakes between the old coordinators failed with `Signature does not match`, and the rolling restart took the cluster down | Each authority has a unique name and key identifiers. The deployment page has the steps, which then worked |
| Python with `VERIFY_X509_STRICT` refused the certificates: `Missing Authority Key Identifier` | The same. `okhttp-tls` cannot write extensions, so Bouncy Castle replaces it, for 8 MB more |
| A restore did not work under systemd. The units read `/var/lib`, so the coordinators found the old epoch and refused to start | Two documented `mv` commands |
| The example build script failed a change that deletes a target, against the rule on the targets page | It tests everything for an unknown name. Skipping the name was rejected: a broken Makefile would then pass |
| Unpacked by root, the archive's systemd units belonged to the builder's user id | Every entry belongs to root |
| The Bazel example used `/opt/mergeq/bazel`, and the archive had no recipe. It also reused the README's simulated cluster | The archive has `recipes`; the example has `--data-dir` |
| No page said how to change the build or target command, where to unpack the archive, how to set `URL` and `TOKEN`, or that `curl` needs `ca.pem` | Added |
| A worker with the wrong `ca.pem` logged only `UNAVAILABLE: io exception` | It logs the root cause |
| `mergeq help` answered `Did you mean: mergeq cancel?` | A `help` command |
| `./mergeq` failed in a checkout with a Chinese path under the POSIX locale | It runs Maven in `C.UTF-8` |
| Chinese text misaligned tables; `--config DIRECTORY` reported `invalid YAML` | Fixed |
| The two git benchmarks left their clusters running after `SIGTERM`; `tools/simulate-faults` ignored `JAVA_HOME` | Fixed |

## Small and large queues

One cluster at `c6d56b6` with 2,460 final changes. Medians of three commands or five requests; the noise exceeds most differences.

| | 1 pending change | 19,000 pending changes |
| --- | --- | --- |
| `status`, `status ID`, `explain`, `list`, `statistics`, `workers`, `controls`, `events`, `budget`, `submit`, `backup` | 0.5 to 1.1 s | 0.5 to 0.9 s |
| `list --limit 20000` | 0.8 s | 1.3 s |
| Queue, change, list, statistics, cluster and metrics over HTTP | 9 to 13 ms | 7 to 20 ms |
| 1,000 events | 29 ms | 33 ms |
| An explanation; the large one has 434 dependencies | 20 ms | 54 ms |
| Search | 15 ms | 60 ms |
| The page: first view, search, a change (one run) | | 0.55 s, 0.36 s, 0.12 s |

The start of the JVM dominates every command.

## Where the test suite's time goes

`./mvnw verify` at `c6d56b6`, on JDK 17 and 2 shared cores, passed in 24 min 4 s: 1,037 tests, of which the two of
`BazelRecipeIT` were skipped.

| Phase | Seconds |
| --- | --- |
| Process tests | 693 |
| Unit tests | 477 |
| Compilation with Error Prone | 194 |
| Spotless | 51 |

The slowest classes were `ClusterLifecycleIT` (109 s), `FaultTestIT` (100 s), `RecoveryIT` (91 s), `GitFaultsIT` (77 s) and
`BatchSubmissionTest` (57 s). The last spent 56 s retrying a refusal that it expected, and now sends one request.

The other waste was the optimizing compiler, whose work a short JVM does not repay. Each variant ran three times on 2 cores,
both at once, swapping cores between runs. The figures are user CPU seconds, with wall seconds in parentheses.

| | Default | `-XX:TieredStopAtLevel=1` |
| --- | --- | --- |
| Maven: `-pl simulator -am verify -DskipTests` | 184, 220, 159 (103, 185, 124) | 112, 113, 81 (112, 112, 101) |
| Test JVMs: `core`, `planner`, `simulator`, the HTTP tests and `SimulationTest` | 152, 191, 204 (92, 179, 133) | 77, 100, 122 (89, 98, 141) |

CPU time fell by 45% in both, so both use the flag. Wall time was worse in two of the six pairs, on cores that other work
shared. The guess that `SimulationTest` would slow down was wrong (37 s against 34 s in the last pair). The cost is that the
suite never runs code that C2 compiled; the long fault tests and the audit do.

## The last run

As a new user on JDK 25 and 2 cores, from an empty Maven repository, `./mergeq demo` passed at `d4d5655` in 170 s, build included.
`./mvnw verify` failed one test, which expected the shell's `not found` and got `Permission denied`, because `PATH` held an unreadable
directory. The test's script now sets `PATH`, and the suite passed at `8adbb5c` in 20 min 38 s.

## Left as it is

- `mergeq cluster status` reports the coordinators of other machines as `down`. The deployment page says so.
- `./mvnw` by itself still fails on a path that the locale cannot encode.
- A JVM that exits with RocksDB open can crash in a background flush. It was seen once, on `SIGTERM` to the history benchmark's
  generator, and never in a coordinator.

## Not checked

- The units under a running systemd, so neither `Restart=` nor the stop of a worker's control group.
- A remote over HTTPS ([HTTP and SSH](real-remotes.md) were), a Prometheus server, completion in Zsh, and a JRE without a JDK.
