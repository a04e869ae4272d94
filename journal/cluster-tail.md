# The latency tail against release 0.2

## Problem
`cluster-load` had three times the p99 of release 0.2, some requests failed during its warm-up, and builds started in bursts. Earlier profiles
covered only Java code, so they could not tie the tail to a cause. This work used async-profiler, the logs of the collector and of safepoints, and each
thread's run and wait time from `/proc/PID/task/*/schedstat`. All runs had 8 cores of a machine with a load average of 40 to 130. Each row is one run
of seed 231 unless it says otherwise. The same code gave a p99 of 30 and of 56 ms at different times, so CPU times say more than latencies here.

The tail is mostly the wait for a core. The threads on a request's path waited 1.3 to 2.7 times as long as they ran, and safepoints took up to 31 ms.

## Failed requests
I expected the overload limit to have refused them. That happened only in a run that was short of CPU throughout. The first failure of every run was a timeout
among the first 800 submissions. Thread dumps showed no lock, only requests that waited for their commit.

On an idle queue with 8,000 slots, the planner now funds four builds per change, where release 0.2 funded 1.7. A round was one log entry. A cold state thread
applied it slowly, the next round was larger for that, and the largest had 3,334 builds. Submissions waited behind it until the generator gave up after 4 s.

`cluster-load --rate 240 --workers 8 --warmup 0 --duration 8`:

| | Failed requests | Acknowledgement p50 (s) |
| --- | --- | --- |
| A round in one entry | 126, 51, 69 | 2.8, 2.2, 2.3 |
| Parts of 256 commands, each after the previous one is applied | 0, 0 | 1.6, 1.2 |
| Release 0.2 | 0 | 0.13 |

Parts of 64 also had no failure, in three longer runs. Each part costs a commit, so they would cap funding at about 1,300 builds a second when a commit takes 50 ms.
The first seconds remain much slower than in 0.2, which starts half as many builds in them. A later run of 60 s with parts of 256 still had 29 failures in its warm-up,
so this is a mitigation.

On 10 cores without other work, `--rate 240 --workers 8 --warmup 45 --duration 15` had no failure with either size. Seeds 241 and 242 ran alternately:

| Part size | Acknowledgement p99 (ms) | Result to landed p99 (ms) |
| --- | --- | --- |
| 256 | 102, 59 | 106, 100 |
| 64 | 51, 57 | 53, 53 |

A second reader noted that a large round in parts of 64 could take over 1 s, at which the queue refuses submissions. A part is therefore an eighth of its round, from 64 to 256 commands.

## JVM options
`cluster-load --rate 100 --workers 4 --warmup 40 --duration 15`. CPU seconds are those of all three coordinators until shortly before the end.

| Option | C2 (s) | C1 (s) | Other (s) | Acknowledgement p99 (ms) | Result to landed p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| None | 82 | 19 | 150 | 56 | 69 |
| `MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=1000` (chosen) | 39 | 16 | 180 | 37 | 52 |
| The same with 3, 50 and 500 | 28 | 16 | 181 | 32 | 29 |
| `CICompilerCount=2` | 120 | 21 | 178 | 38 | 44 |
| Ten times the thresholds of tier 4 | 46 | 16 | 214 | 50 | 61 |
| `-Xms768m -XX:+AlwaysPreTouch` | 66 | 19 | 152 | 49 | 56 |
| G1 | 66 | 17 | 147 | 53 | 57 |
| Compiler threads at nice 19 | | | | 73 | 80 |
| `TieredStopAtLevel=1` | | | | 51 | 68 |

The last two rows lost 29 and 46 s to the hypervisor, and the others at most 10 s. Less inlining mostly moves CPU time: the compilers' long bursts shrink, and the
other threads take more. The cost in compiled code, from `planner-cost` with the variants side by side:

| Inlining | Warm-up (s) | `peak` (µs per build) | `hot-overload` (µs per build) |
| --- | --- | --- | --- |
| Default | 18.8 | 280 | 922 |
| 6, 100, 1000 | 13.7 | 241 | 925 |
| 3, 50, 500 | 12.0 | 297 | 1,220 |

The lowest limits slow the planner by up to a third, so the middle ones stay. A class archive was not tried: about 300 classes a second load under the first load, and 10,000 before it.

## Bursts of builds
At 240 submissions a second, 10,551 builds were funded in 67 entries, against 802 entries in release 0.2. Attribution plans in rounds of its own, up to 16 in a row. In the
simulator those take no time. On a cluster each takes a commit, during which the next failure arrives, so the policy ran only every 0.2 to 0.9 s.

| Change, on top of less inlining | Entries | Largest | Acknowledgement p99 (ms) | Funded to started p99 (ms) | Result to landed p99 (ms) | Collections |
| --- | --- | --- | --- | --- | --- | --- |
| None, with the profiler | 67 | 735 | 231 | 206 | 212 | 114 |
| At most 20 ms of exclusive rounds | 547 | 584 | 127 | 118 | 146 | 106 |
| Parts of 64 alone | 363 | 64 | 134 | 75 | 165 | 97 |
| Both | 222 | 64 | 117 | 58 | 155 | 94 |
| Both, and a soft heap limit of 1,280 MiB instead of 768 | 311 | 64 | 118 | 54 | 133 | 41 |
| Release 0.2 | 802 | 418 | 87 | 89 | 101 | 50 |

The limit in time applies from 100 pending changes, and leaves two seeds each of `mixed` and `incidents` identical. The four middle rows also list failures with loops instead of
streams, which had taken a quarter of the rounds' time. That was not timed alone.

The collector took 1.1 cores, against 0.4 in release 0.2. The limit of 1,280 MiB cost the leader 450 MiB of resident memory, so it is now 1 GiB.

At 600 a second, builds still start in bursts: 8,577 in 15 s, nearly all within 4 s. Release 0.2 started none in that time. One round fills the whole budget, and those builds end together. The planner's
thread then waits three times as long as it runs, and has thousands of results to apply before its next round. Refusals keep the HTTP threads busy with 0.9 cores meanwhile.

## Result
`cluster-load --rate 100`, seeds 231 to 233, alternately. The refund is the slowest of 12 trials of `cluster-refund --one-target`.

| | Now | Release 0.3 | Release 0.2 |
| --- | --- | --- | --- |
| Acknowledgement p99 (ms) | 26.0, 30.3, 19.7 | 48.8, 33.0, 20.8 | 22.7, 19.5, 16.6 |
| Result to landed p99 (ms) | 32, 31, 28 | 56, 52, 27 | 21, 20, 19 |
| Refund (ms) | 126, 147, 118 | | 84, 87, 104 |

The ratio to release 0.2 fell from about 3 to between 1.1 and 1.6. Part of that is the machine: one pair before any change gave 30 against 26 ms.
At 240 a second, one run of the final code had a p99 of 228 ms, so the 117 ms above may need the smaller parts, or may be noise.

With 1,000 pages and 1,000 waiting clients, a submission's p99 rose by a factor of 2.2 and 1.4, against 6.1 and 3.8 before these changes. The p99 without readers varied
from 19 to 63 ms in those runs, so the factors prove little. With 4,000 of each, 8 cores are saturated: the compilers took 1.6, the collector 1.1 and the HTTP threads over 2.

## What was profiled and left
| Suspect | Finding |
| --- | --- |
| `FailChange` | About 0.2 ms of CPU time per command at 100 a second, half of it in `listOwnFailures`. The rest of its elapsed time is presumably the wait for a core |
| The readers' copy | 0.11 of 5.2 cores. Applying it lazily could save half |
| The reflective mapper | About a tenth of the state thread, and half of the history's thread |
| Page faults | 5% of the state thread. Touching the heap in advance took builds over 2 ms from 110 to 85 of 18,000, for 150 MiB |
| Snapshots | Not among the large frames of any profile |
| The one-target refund | The cancellations, their reports and the new builds are consecutive commits of about 10 ms each, after one round of attribution |
