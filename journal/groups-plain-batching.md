# Plain batching with bisection

## Problem

The default policy needs a baseline that does what commercial queues do, and the fault simulation needs a policy that forms groups at any load.

## Design

`--policy batch` takes the changes that need a build in queue order, and groups consecutive ones when they outnumber the free slots. Every build assumes that all its dependencies land.

- **Only consecutive changes share a group.** Two groups that interleave can each include a member of the other. Both pass, and neither can land. Intervals of the queue cannot form such a cycle.
- **A failure counts once the included changes have landed.** One defect fails every later group on its targets, and splitting those at once would leave only single builds.
- **A half is grouped only with itself,** and new changes are grouped as before, so grouping resumes after a split.

## Size

`simulate peak --changes-per-hour 30 --hours 24 --budget 10 --seeds 1-3`, medians in minutes:

| Policy | p50 | p95 | p99 | Build minutes per change |
| --- | --- | --- | --- | --- |
| `single-path` | 96.7 | 210.0 | 221.1 | 21.4 |
| `adaptive` without groups | 86.5 | 211.0 | 248.1 | 21.4 |
| Batches of 2 | 26.1 | 72.5 | 122.3 | 18.2 |
| Batches of 4 | 24.5 | 105.6 | 146.6 | 18.0 |
| Batches of 8 | 25.9 | 153.8 | 175.1 | 18.0 |
| Batches of 16 | 26.5 | 147.3 | 179.0 | 18.0 |

The policy uses 4, which has the best median and leaves room for a higher load. Pairs have the better tail at this load.

The first guess was 8, and that batching would help everywhere. On 1.5 hours of `peak` with budget 400 and seed 1, batches of 8 had a p99 of 588 minutes, against 463 for `single-path`. The likely cause is that each defect blocks its dependents for the
three rounds of the bisection and then for its confirmation. A full run of that profile had resolved 10% of its changes after a minute of real time, and was stopped.
