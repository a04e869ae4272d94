# Builds in CI jobs, and live logs

No CI system examined starts a job idempotently, and Buildbot reruns a job beside its surviving process. So the CI system cannot be
trusted with the budget or with starting a build once. The options were compared by reasoning, and only the last was built.

| Option | Problem |
| --- | --- |
| Launch workers in proportion to demand | The planner sees only existing slots, so demand is unknown, and each step of growth waits in the CI queue |
| One proxy worker that gives sub-leases to jobs | It needs a listening port and a certificate, and its restart loses every build |
| One session for all jobs, from which a claim moves the build | A build's session would change, which every check of the history assumes it does not |
| One unclaimed single-slot session for each possible job | Chosen. It adds one command, `ClaimSession`, and everything after the claim is the existing worker protocol |

Keeping only a few spare sessions open would have shown the planner less capacity than exists, so it would preempt builds while
the budget is free. All are open, and the worker list omits the unclaimed ones. The ledger already breaks ties by session id, so an
id that starts with `~` and the time makes builds prefer workers, then launched jobs, without a new rule.

The first draft released a build that exceeded the start timeout directly. That breaks the budget if a job claims the session
between the leader's read and its command. The leader now preempts the build, and releases only builds that it has seen both
cancelling and unclaimed. For the same reason, it claims a surplus session itself before closing it.

A ticket alone was meant to be the job's credential. But Buildbot, Jenkins and GitHub show job parameters to every reader, who could
claim first. A claim also needs a token that only the CI machines have.

## A CI system that fails

`benchmarks/run ci-jobs`, in three alternating runs each. The first two rows have eight changes, one permanent slot and about 66 s.

| Scenario | Release 0.3 | Now |
| --- | --- | --- |
| Launches are refused | 2, 2, 2 changes landed | all, in 28, 27, 28 s |
| Jobs never start | 1, 1, 2 changes landed | all, in 47, 47, 48 s |
| 30 changes, 6 s starts, 20 s builds, `--max-age=15s` | 10, 7, 8 builds lost; 41, 40, 40 s | none lost; 42, 41, 41 s |

- The first guess for the lost builds was a slow start after the claim. The logs showed another cause: a job at its maximum age reported its
  build, and the leader funded the next in the milliseconds before the session closed. The last report now closes the session too. That saves
  no time, since the next build waits for a new job either way. A job that ends at its idle timeout can still lose such a race.
- While launches are refused or no job starts, the leader closes the unclaimed sessions but one. Suspecting them instead would keep their
  tickets valid, but the lease timers expire a suspected session. Only unit tests cover the closing after a start timeout.
- A build that has waited for a tenth of the start timeout moves to an idle permanent worker.
- Builds that waited for jobs counted toward the limit on checks in advance, which then took the working slots. Those checks now pause
  while most builds wait. The benchmark is too small to show that by itself.

## Live logs

Pushing every running log to the coordinators would hold up to 8 GiB on each at a budget of 8,000, for logs that nobody reads.
Instead a worker keeps an idle stream for each build to every coordinator, and answers reads from its own bounded file. A new message
on the session stream would have reached only one coordinator, and would have queued a megabyte ahead of lease renewals.

## Details that the manual omits (release 0.4)

A job takes further builds until it has been idle for a minute (`--idle-timeout`) or is four hours old (`--max-age`). The CI system's
own timeout must exceed that age by the build timeout. Give jobs a `--data-dir` that outlasts them, because it holds their mirrors and caches.

The launch rate matters when the load rises: at 8 launches a minute, going from no jobs to 800 takes 100 minutes. With such a limit,
let permanent workers cover the base load. Their free slots are used first.

A job exits with status 0 whether its builds pass or fail. If the CI system runs a job twice, only the first run gets the build. A build
counts against the budget from before its job is launched. The leader retries a failed launch, and running jobs survive a failover.

While the CI system fails, builds go to the workers and jobs that are running:

| Fault | What the leader does |
| --- | --- |
| A launch and its retry are refused | Cancels the builds without a job, and tries one launch at a time until one succeeds |
| A build has waited for a tenth of `start_timeout`, and a permanent worker is idle | Moves the build to that worker |
| No job has started for `start_timeout` | Withdraws all tickets, and launches one job at a time until one starts |

## Exact rules and limits in release 0.6

### Running builds on your CI system

A ticket is useless without the token in `/etc/mergeq/ci`, so it may appear on the CI system's pages. Whoever has both can report
a passing build, so run no other code from submitters under the account that runs `mergeq job`.

| Recipe | Launches a minute | Tested against |
| --- | --- | --- |
| Buildbot | 600 | Buildbot 3.7 |
| GitHub Actions | 8 | Only a test server and actionlint |
| Buildkite | 40 | Only a test server |
| Jenkins | 120 | Only a test server |

- A job takes further builds until it is idle for a minute or four hours old. The CI system's timeout must exceed that age plus twice the build timeout.
  It also takes no further build if none has passed within that minute after a failed check, because its machine may be broken.
- Give jobs a `--data-dir` that outlasts them, because it holds their mirrors and caches.
- At 8 launches a minute, going from no jobs to 800 takes 100 minutes. With such a limit, let permanent workers cover the base load; their slots are used first.
- A job exits with status 0 whether its builds pass or fail. A job that the CI system runs twice gets its build only once.
- While the CI system refuses launches or starts no jobs, builds go to the workers and jobs that are running. The leader tries one launch at a time until one works.

To try Buildbot on one machine, install Debian's `buildbot` and `buildbot-worker`, and run this in a checkout:

```sh
MERGEQ=./mergeq recipes/buildbot/start /tmp/buildbot 8010 .mergeq/worker/worker.yaml 4 &
until [ -e /tmp/buildbot/launcher.yaml ]; do sleep 1; done
./mergeq cluster up --launcher /tmp/buildbot/launcher.yaml --repository URL --build-command 'make test'
```

### Activity log

`activity.jsonl` in a worker's data directory records what it really started and stopped. It rotates at 32 MiB, and seven older files
are kept. Records survive `kill -9`, but are not synced to the disk.
