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

## Production setups

Four containers ran a minimal Debian 12 in user namespaces, with systemd 252 as pid 1 and only `openjdk-17-jre-headless`: three
coordinators and a worker, with TLS, landing on an HTTPS remote with a password. The commits were `de8b791` and, after the fixes, `00f7916`.

| What | Result |
| --- | --- |
| Rolling upgrades while the old client submitted branches: `c6d56b6` to `de8b791`, that to `00f7916`, and both releases to `5917f4a` | No submission failed. Each run's 20 or 21 changes landed once, and `verify` found no violation |
| `SIGKILL` to a coordinator and to a worker | systemd restarted each, and the worker's build ran again |
| `systemctl stop` on a worker whose build had started a daemon, 13 times | No process remained, and each build was `lost` |
| Backup, restore and a reboot of all four containers; `mergeq demo` on the JRE | Worked as written |
| Prometheus 2.34, with and without TLS | Scraped without errors |
| The page in Chromium, as a submitter, trusting `ca.pem` | Showed a build log, cancelled the user's change and refused another's |
| Outside the containers: `--coordinators 5`, with two killed during a replay, and with three killed; `--coordinators 1`, killed during a build | No violation. With three down, `submit` exited with 3, and `cluster up` recovered |

| Finding | Fix |
| --- | --- |
| In Zsh, completing any option printed `command not found: compopt` | The script calls it only in Bash. Picocli's alias has no effect under the documented `eval` |
| The documented query gave a p99 of 59.4 s for changes that landed in 3 s | Buckets start at 1 s instead of 60 s, and it gives 4.97 s |
| `max`, which the page advised, returned the stale backlog of a coordinator that was cut off | The page's query filters on `mergeq_ready` |
| systemd sent `SIGTERM` to builds as well, whose exit races the worker's abort. I expected failed builds, but all 90 were `lost` | `KillMode=mixed` removes the race anyway |
| The unit had the default `OOMPolicy=stop`, so one build's OOM kill would stop the worker | `OOMPolicy=continue`. Not exercised: the containers had no memory controller |
| After an upgrade, systemd kept the old unit. A worker whose host name does not resolve needs `name` | The deployment page says both |

## Figures and limits

Every link, anchor and commit in the README and `docs/` was checked by script, and the stated limits against the constants in the
code. Each benchmark command was started, and stopped after 8 to 25 s unless it was short.

- The p50 and p99 of `peak` and the whole calibration table came out identical at `00f7916`. The errors of land-time
  estimates had moved by up to 1.1 points at the median since `c8dd692`.
- One limit was wrong: event polls were limited to 10,000, not the documented 20,000. The lower limit is gone.
- About ten figures on the git and performance pages lacked a command or a commit. They were completed, removed or marked as
  estimates. The seed of the run on 1,000 machines is unknown.

## Runs in fresh clones

As a new user on JDK 25 and 2 cores, from an empty Maven repository, `./mergeq demo` passed at `d4d5655` in 170 s, build included.
`./mvnw verify` failed one test, which expected the shell's `not found` and got `Permission denied`, because `PATH` held an unreadable
directory. The test's script now sets `PATH`, and the suite passed at `8adbb5c` in 20 min 38 s.

At `21fe771`, every command of the README passed for a user who is not root, with an empty Maven repository and 2 cores. Of the
1,306 tests, the two of `BazelRecipeIT` were skipped. A rehearsal at `195ec75` passed too.

| JDK | `./mergeq demo`, build included | `./mvnw verify` |
| --- | --- | --- |
| 17 | 118 s | 24 min 31 s |
| 25 | 109 s | 23 min 50 s |

Both runs were repeated at `b015b51`. Every command passed on JDK 25. On JDK 17, `./mvnw verify` **failed** one test: `FaultScheduleIT`
found its protected worker suspected. In 14 instrumented runs on 2 cores, 7 had a suspicion 4 to 7 s before the first fault, while the
JVMs started, and none suspected that worker afterwards. Ignoring only the suspicions that were lifted before the first fault still
failed 1 of 12 runs, because a new session can replace the suspected one. The test now counts the suspicions that begin during the
schedule, and passed 12 of 12.

## Left as it is

- `mergeq cluster status` reports the coordinators of other machines as `down`. The deployment page says so.
- `submit` retries a full queue, so it exits with 3 only after about 5 s.
- An installed copy finds `~/.mergeq` through the account's home directory, and ignores `HOME`. Changing that could hide an existing cluster.
- `./mvnw` by itself still fails on a path that the locale cannot encode.
- A JVM that exits with RocksDB open can crash in a background flush. It was seen once, on `SIGTERM` to the history benchmark's
  generator, and never in a coordinator.

## Not checked

- A hosted git service, a browser other than Chromium, and an OOM kill under systemd.
