# Release 0.6 against release 0.5 and the baseline

Commit `6b075ec7` ran alternately with release 0.5 (`d67812e4`) and then with [the baseline](baseline.md) (`7b4511f`), three times each, the older version first.
The machine ran nothing else. It had 32 virtual AMD EPYC cores and JDK 17. No run was discarded or repeated. A **bold** figure misses its goal.

Release 0.6 lands changes sooner than both, and uses more CPU time and memory to do so. At 200 submissions a second, its acknowledgements
have a p99 that is 28% higher than that of release 0.5.

## Against release 0.5

Each version ran these commands from its own checkout, with its own build of the load generator.

```sh
./mergeq simulate peak mixed --seeds 50101-50132 --json
benchmarks/run cluster-load --warmup 30 --duration 15 --seed 50101
fault-tests/run failover --speedup 120 --trials 1 --seed 50101
```

### Simulated latency

The simulator is deterministic, so each seed ran once, in a process of its own. Times are geometric means in minutes over the 32 seeds. A change is paired by seed,
with its standard error in parentheses.

| Workload | Measure | 0.5 | 0.6 | Change |
| --- | --- | --- | --- | --- |
| `peak` | p50 | 37.9 | 37.1 | -2.3% |
| | p99 | 56.6 | 51.3 | -9.4% (1.1) |
| | p99 of the worst seed | 71.4 | 62.1 | |
| | Build minutes per change | 42.2 | 42.2 | 0.0% (0.04) |
| | False rejections, of 230,226 changes | 10 | 9 | |
| `mixed` | p50 | 32.9 | 32.5 | -1.2% |
| | p99 | 54.0 | 52.0 | -3.8% (2.0) |
| | p99 of the worst seed | 153.5 | 132.8 | |
| | Build minutes per change | 49.0 | 49.0 | 0.0% (0.2) |
| | False rejections, of 167,637 changes | 31 | 20 | |

p99 is worse on one seed of `peak`, by 0.9%. It is worse on 12 seeds of `mixed`, by up to 19% (seed 50102), and the mean gain there is only two standard errors.

### Load on real processes

`cluster-load` sends 200 submissions a second to three coordinators and eight workers. Each sample has 2,916 submissions, about 10,400 builds and 1,500 landings, and ends with 5,800 changes
pending. No request failed. The ratio is that of the medians.

| Measure | Goal | 0.5, runs 1 to 3 | 0.6, runs 1 to 3 | Ratio |
| --- | --- | --- | --- | --- |
| Acknowledgement, p50, ms | | 5.7, 5.9, 5.6 | 5.7, 5.8, 6.1 | 1.02 |
| Acknowledgement, p99 | 20 | **22.9**, 19.6, **23.4** | **29.3, 29.5, 26.5** | 1.28 |
| Acknowledgement, maximum | | 72, 74, 74 | 76, 71, 55 | 0.97 |
| Funded to started, p50 | | 5, 5, 5 | 5, 6, 6 | 1.20 |
| Funded to started, p99 | | 17, 17, 15 | 17, 18, 19 | 1.06 |
| Funded to started, maximum | | 32, 32, 56 | 46, 42, 35 | 1.31 |
| Deciding result to landed, p50 | | 9, 9, 10 | 11, 11, 11 | 1.22 |
| Deciding result to landed, p99 | 50 | 45, **62, 51** | **90**, 45, **86** | 1.69 |
| Deciding result to landed, maximum | | 57, 90, 85 | 129, 91, 91 | 1.07 |
| Leader's cores | | 2.70, 2.57, 2.52 | 2.80, 2.73, 2.84 | 1.09 |
| Both followers' cores | | 4.08, 3.97, 4.07 | 4.30, 4.17, 4.30 | 1.06 |
| Leader's state thread, % of a core | | 27, 26, 25 | 29, 29, 29 | 1.12 |
| Leader's planner thread | | 34, 36, 36 | 39, 40, 41 | 1.11 |
| The busier follower's planner thread | | 13, 13, 13 | 17, 17, 18 | 1.31 |
| Leader's peak resident MiB | | 1,472, 1,480, 1,499 | 1,526, 1,535, 1,501 | 1.03 |
| Largest worker's peak resident MiB | 128 | 111, 111, 112 | 115, 115, 115 | 1.04 |

The acknowledgement's p99 and the landing's p50 are regressions: every run of 0.6 is slower than every run of 0.5. The landing's p99 may be one too, but its ranges overlap, and it rests on
15 landings per run. Dispatch and landing times have a resolution of 1 ms. The warm-up is shorter than the default of 40 s, so the tails may include compilation; they
are not comparable with those of [earlier runs](past-measurements.md#latency-and-memory).

The cause has not been profiled or bisected. The first suspect is [verdicts on the leader](verdicts-on-the-leader.md), which adds work to the planner thread and a second command to
a failure. In run 3, 390 `decide_failure` commands ran, and 14 of them took over 2 ms; the 243 `fail_change` commands of release 0.5 had 7 such. The mean of `finish_build` rose from 0.028 to 0.040 ms.
This load configures no notification receiver and reads no statistics. It does write the [new history keys](queue-history-index.md), whose share is unknown.

### Leader failure at peak load

`failover` replays an hour of `peak` in 30 s. It kills the leader after 10 s and pauses the next leader after 20 s. A probe sends one submission at each fault.

| Measure | Goal | 0.5, runs 1 to 3 | 0.6, runs 1 to 3 |
| --- | --- | --- | --- |
| Probe at the kill, ms | 2,000 at the median, 5,000 at most | 1,262, 864, 1,026 | 852, 812, 905 |
| Probe at the pause, ms | The same | 1,642, 1,708, 1,687 | 1,631, 1,642, 2,487 |
| Replay's acknowledgement, p50, ms | | 10.2, 11.1, 9.3 | 13.4, 11.1, 12.6 |
| Replay's acknowledgement, p99 | | 203, 199, 165 | 181, 159, 197 |
| Slowest of the replay's 1,289 requests | | 1,621, 1,707, 1,694 | 1,644, 1,634, 1,645 |
| Submit to land, p99, minutes of workload time | | 46.7, 48.4, 45.4 | 47.5, 47.1, 48.5 |

**Run 3 of release 0.6 exited with status 1.** With one trial, the pause of 2,487 ms is also the run's median, whose goal is 2,000 ms. Its cause was not examined. The other checks held in every run, except that P4 is unchecked
without a loss of quorum. Three trials of each fault are too few to show a difference between the versions.

## Against the baseline

Both versions replayed the same file, which the baseline generated: 634 changes, on three coordinators and four workers, with each version's default policy.

```sh
./mergeq workload generate peak --hours 0.5 --seed 50101 --output ../peak.jsonl    # in the baseline's checkout
./mergeq simulate ../peak.jsonl --json
./mergeq cluster up --data-dir DIR
./mergeq replay ../peak.jsonl --speedup 180 --config DIR/client.yaml --json
./mergeq cluster down --data-dir DIR
```

CPU time and memory come from `/proc/PID/stat` and `VmHWM` before `cluster down`, so they include the start of the JVM.

| Measure | Baseline, runs 1 to 3 | 0.6, runs 1 to 3 | Ratio |
| --- | --- | --- | --- |
| Submit to land, p50, minutes of workload time | 40.0, 39.4, 39.8 | 26.6, 26.4, 26.5 | 0.67 |
| Submit to land, p99 | 98.4, 96.3, 97.6 | 41.8, 42.9, 42.6 | 0.44 |
| Submit to failure, p95 | 99.5, 97.5, 98.7 | 40.6, 49.2, 49.2 | 0.50 |
| Build minutes per change | 131.0, 129.9, 130.4 | 64.5, 65.6, 66.1 | 0.50 |
| Duration of the replay, s | 50.8, 42.9, 43.3 | 23.6, 26.5, 26.5 | 0.61 |
| Acknowledgement, p50, ms | 12.3, 10.0, 10.2 | 17.3, 12.4, 16.6 | 1.6 |
| Acknowledgement, p99 | 47, 43, 46 | 261, 183, 256 | 5.5 |
| Acknowledgement, maximum | 267, 208, 225 | 287, 243, 277 | 1.2 |
| Longest delay of a submission behind its schedule, ms | 1,704, 1,151, 1,440 | 287, 244, 276 | 0.19 |
| Leader's CPU seconds | 50.2, 47.5, 46.2 | 58.8, 69.2, 59.8 | 1.26 |
| Leader's peak resident MiB | 421, 431, 444 | 960, 1,212, 1,091 | 2.5 |
| Largest worker's peak resident MiB | 100, 100, 99 | 109, 108, 109 | 1.09 |
| Simulated p50 and p99, minutes | 38.0 and 94.6 | 25.3 and 40.9 | 0.67 and 0.43 |
| Simulated build minutes per change | 131.3 | 66.3 | 0.51 |

In every run, 587 changes landed, 32 failed and 15 were cancelled, with no false rejection, and the event log passed that version's checker.

The percentiles of the acknowledgement do not compare the servers alone. Both clients count from the moment of sending, to a cluster that has just started. The baseline's client sends one submission at a time, so a slow request is one sample,
and the submissions behind it wait uncounted. The current client sends all due submissions in a batch, and each of them gets the batch's latency.

Half an hour of arrivals understates the gain in latency, since the baseline's [grows with the length of the run](baseline.md).
