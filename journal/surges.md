# When groups start

## Problem

Groups needed a high load in every third of 4.5 build durations, so they started 62 minutes after the arrivals rose from 46% to 185% of the slots.
At such a load they also started without their trial, which is a loss where the members of a build share little work.
Figures are p99 in simulated minutes on 400 slots, on three to eight tuning seeds, with a standard error of 3 to 5%.

Starting groups at a fixed time shows what an earlier decision can gain. The *surge* is `layered` at 600 changes an hour, and at 2,400 from minute 90 to 180.

| Groups start after | 62 minutes | 30 | 10 |
| --- | --- | --- | --- |
| Surge | 157 | 135 | 127 |

The start is not the tail of a steady overload. On `peak` with 400 slots, groups start at minute 42, and the p95 of the changes of each half hour is
60, 86, 80, 92, 81, 73, 88, 76, 87, 103, 98 and 89.

## Design

Nobody knows how long a surge lasts, and groups are slower than single builds for a short one. So they start early only once the backlog alone makes
single builds as slow as groups. All of this applies to farms with 64 slots or more; a smaller one already forms groups for a backlog.

- **The trial starts with the load,** as soon as half a build duration has had a load above 100%, or 1.5 have had one above 72%. It takes three slots, and its result is kept.
- **A surge** is a load above 120% in each third of 1.5 build durations, with more than 2.2 changes per slot. It starts groups if the trial has passed.
- **A trial that has begun early decides at any load.** Only a queue that is overloaded from its start still skips it.
- **No overload begins after its load has ended.** The latest third of the long window stays high for 20 minutes after that.

| Workload | Before | After | Never groups | From which rule |
| --- | --- | --- | --- | --- |
| Surge | 157 | 137 | | The first two |
| `peak` at 600 an hour, and four times that for 70 minutes | 166 | 141 | | The first two |
| The same for 40 minutes | 135 | 122 | 128 | The first two |
| Seven times for 35 minutes | 173 | 154 | | The first two |
| 2.5 times for 60 minutes | 101 | 91 | 94 | The last |
| Surge, `fixed_cost_share` 0.55 | 244 | 192 | 188 | The third |
| Surge, `fixed_cost_share` 0.8 | 187 | 197 | 188 | Within the noise; groups gain nothing there at any start |

`SurgeTest` shows each rule. On a steady overload, groups started at the same second as before in seven of eight runs, and three minutes earlier in the other.
On five fresh seeds, with the other changes of this release, the surge went from 155 to 139.

## What did not work

| Variant | Result |
| --- | --- |
| A trial from 72% in half a build duration | Chance started it at a steady 51% of 120 slots, and its probes kept being cancelled as their members landed |
| A surge from a load of 100% | 2.5 times for 60 minutes: 101 against 91. Groups started just as the load ended |
| A surge after one build duration, from 1.6 changes per slot | Surge: -3%. Four times for 40 minutes: +14%. The trial takes 25 minutes anyway |
| Ending the overload, and setting the price, from the latest build duration | 0 to +7% |
| A price that starts 4.5 times higher | +2 to +15% |
| A slow early trial only vetoes the surge | `fixed_cost_share` 0.55: 247. The long window then started groups without a trial |
| Waiting for the trial only once a running probe is overdue | `fixed_cost_share` 0.55: 203. A probe is cancelled when its members have landed, which can precede that |
