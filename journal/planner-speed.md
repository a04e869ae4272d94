# Planner speed

## Problem

The first benchmarks showed that `adaptive` missed the cold-round targets of 0.5 ms and 7 ms by a factor of 2.5 or more.
The policy was being evaluated at the same time, so no speed-up was allowed to change a decision. The check was that
`mergeq simulate --json` prints the same bytes before and after on 27 files: seeds 1 to 8 of `peak`, `sparse` and `peak` at
300 an hour, and seed 1 of `long-stacks`, `wide-changes` and `opaque`. It did.

## Result

Three alternating runs on an idle machine; median and range.

| Cold round | Before, ms | After, ms |
| --- | --- | --- |
| `adaptive`, 300 heads | 1.28 (1.25 to 1.55) | 0.89 (0.84 to 0.93) |
| `adaptive`, 3,000 heads | 19.6 (19.2 to 24.4) | 14.9 (12.1 to 19.4) |
| `best-first`, 300 heads | 0.39 (0.37 to 0.46) | 0.29 (0.29 to 0.31) |
| `best-first`, 3,000 heads | 5.3 (5.2 to 6.5) | 4.0 (3.3 to 4.9) |

`adaptive` still missed both, which led to the later sections.

## Each change

Each row adds one change to the row above. The figure is the fastest cold round of 300 heads in each of three JVMs. The
load average was 60 to 110, and medians varied by a factor of two, so differences under 10% are noise. The last column
is the share that the code had in the profile that prompted the change.

| Change | Fastest round, µs | Share before |
| --- | --- | --- |
| None | 959, 1157, 1356 | |
| Shared fractions in an array beside the dependencies, not an `IdentityHashMap` lookup | 818, 828, 868 | 21% of `planner-backlog` |
| A hash set of a build's resolved dependencies, not a list search | not run by a cold round | 7% of `scale-10x` |
| One shared `BitSet` per single target index | 842, 893, 894 | 4% of `scale-10x` |
| `PathStream.forEachExcluded` visits only the factors that exclude something | 821, 829, 886 | 30% of the cold round |
| `pow` once per path, no map of paths, the id cached in `Head`, constant logarithms | 643, 757, 807 | |
| One pass over the causes unless one is ruled out | 696, 738, 742 | 3% of `scale-10x` |
| One array per `DelayCurve`, comparisons in place of `Math.min` | 646, 695, 756 | 14% of `scale-10x` |
| A deque for heads that become due in queue order | 649, 662, 722 | 2% of the cold round |
| Up to 15 factors are sorted on demand | 610, 694, 714 | 3% of the cold round |

Three more changes are outside that benchmark:

- `best-first` keeps its dependency lists. This was not measured by itself.
- The state machine's search for a duplicate path stops at the first difference. It was 9% of the refill profile, and
  was not measured by itself.
- `single-path` and `no-speculation` scanned every pending change in every round, 83% of the former's profile. They now
  scan only after an event that is neither a submission nor a build's. One hour of `peak` with both gives the same
  output, in 16.1 CPU seconds against 17.0 (one run). That queue is short; six hours were not measured.

## What failed

- **Trusting one line of a profile.** Flight Recorder charged 30% of the cold round to `forEachExcluded`. Removing its
  loop over all dependencies gained nothing measurable, and the samples moved to the allocation in its caller.
- **Timing ten variants at once.** Twenty JVMs on 32 cores made the cold round take 2.4 to 9.5 ms in no useful order, and
  one of three runs timed out. The two that finished put all changes together at 5 to 7% of the planner's time on two
  hours of `scale-10x` (33.7 and 35.4 s, against 31.3 and 33.5 s), far less than the shares above suggest.
- **Refilling after lost builds.** The first refill benchmark reported each build as lost. Every head soon had 32 lost
  builds, and choosing which workers to avoid took 45% of the time. The benchmark now cancels builds, as refutation does.

## Fewer instructions and cache misses per head

After those changes a head cost 1.7 times as much at 3,000 heads as at 300: about 30 cache misses, each of which waits for the
one before. The changes below alter rounding, so the check was latency instead of identical output. The p99 went from 53.0 to
52.3 minutes on `peak` seeds 1 to 8, and from 56.1 to 56.3 on `scale-10x` seeds 1 to 4.

The variants ran interleaved on a busy machine. Each row adds to the row above, and gives the median time relative to c6d56b6.

| Change | 300 heads | 3,000 heads |
| --- | --- | --- |
| Factors ordered through packed keys, and deviations in a leftist heap | 1.00 | 1.00 |
| No drift check for a head that was never evaluated | 0.94 | 0.92 |
| A head's conflicts adjacent in memory | 1.00 | 0.92 |
| Independent dependencies skip the grouping state; `exp` in place of `pow` | 0.88 | 0.89 |
| The forward pass skips dependencies that block nothing; a geometric tail | 0.75 | 0.79 |
| Primitive priorities in the candidate heap, fewer logarithms, cached terms and plain comparisons, measured together | 0.72 | 0.74 |
| Fewer objects per head: 484 KB allocated instead of 599 KB | 0.66 | 0.75 |

No gain came from integer heap handles or cached exposures (8516530), an identity or open-addressing map from beliefs to
heads, or an unrolled backward pass. Huge pages and the serial collector changed little. Moving work into the planner's
constructor would have met the target without making anything faster, because the benchmark does not time the constructor.

## Work that grew with the square of a head's paths

Listing a cold round's commands showed that about a tenth of the heads get 14 builds each, and the others one or two. After each
build, a head valued all its paths again. Values only fall once one result is expected, so a path's last value now bounds its next.
Mean times relative to 6edcea2, interleaved as above; two runs of the same code differ by about 5%. Latency did not change on
32 runs of `peak`, `opaque` and `sparse`.

| Change | 300 heads | 3,000 heads |
| --- | --- | --- |
| Dependencies in an array | 1.02 | 1.00 |
| Prerequisite causes created on demand, and one map of shared targets. The constructor also takes 7% less time | 0.98 | 0.96 |
| Factor keys computed with the stream, while the factors are in the cache | 0.96 | 0.95 |
| Bounds on path values | 0.92 | 0.87 |
| No notification for a belief's first computation; factors in an array | 0.87 | 0.88 |
| The backward pass as one recurrence | 0.87 | 0.90 |

On an idle machine, five alternating runs gave 0.86, 0.89, 1.07, 0.89 and 0.86 ms at c6d56b6, and 0.49, 0.49, 0.46, 0.44 and 0.50 ms
at bd26122. With 3,000 heads they gave 15.7, 18.6, 15.7, 13.9 and 18.2 ms, and 8.2, 8.9, 7.1, 7.1 and 7.8 ms.

Three prototypes for the larger round were dropped: preparing a new head's second path while its data is in the cache (3%),
all delay curves in one array (2%), and linked entries in the target index, which leave less garbage between heads (1%).
Together they gained 7% and slowed the constructor by more milliseconds than that. The round is bound by the latency of the
shared cache and of memory: on one virtual machine, the same code took 7.6 ms and, three minutes later, 14.9 ms.

A second idle machine gave 0.43 ms in all three runs, and 5.5, 6.9 and 6.5 ms. Whether the larger round meets its target
therefore depends on the host. With Shenandoah, the medians were once 0.52 and 9.2 ms. On another machine, `de8b791` took 0.47, 0.45
and 0.46 ms and 8.0, 7.4 and 5.9 ms with it, and `fdacfdc` 0.48, 0.43 and 0.46 ms and 7.3, 6.5 and 7.3 ms. The untimed constructor takes
about three times as long as the round.

## Sweeps of a long queue

With 10,000 pending changes, reads on the cluster had a p99 of 36 to 52 ms for five of six kinds. The sweep period is 5% of the
mean build duration, with a floor of 20 ms, so with very short builds the leader swept without pause. A floor of 0.2 ms per head
brought the p99 to 8 to 16 ms (one run each, load average 12 to 15). It does not bind at realistic durations.
