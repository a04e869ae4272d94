# More capacity from groups

## Problem

[The first version](groups-under-overload.md) missed most of its latency targets, collapsed on `mixed` at 2,400 changes an hour, and was worse than no groups on
`conflict-overload` and where builds share little work. Figures are p99 in simulated minutes. Those below come from one to five seeds under 1,000, so a difference under 5% is noise.
[Performance](../docs/performance.md#under-overload) has the figures of fresh seeds.

## The collapse

A hold refutes every group behind the held change. In four hours of `mixed` seed 2, about 230 changes were held from the queue, so few groups ran to their end.
Half of those changes were sound. One hot target had about eight conflicts at a time, its cluster stayed at the limit of 60 failures, and the beam search named other suspects at each solution.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| An untested pair counts against whichever change enters the queue second, and is checked at admission. Its weight rises with the share of refuted groups | Conflicts that reach the queue | 71 | 15 |
| A prerequisite that is in the queue only for its verdict does not count as landing first | Changes with a prerequisite that are held again at once | 26 | Under 3 |
| An unknown cause must be a member; a large cluster blames little on a change whose own builds have not failed; such a change needs more blame for a hold; no probe is stopped while slots are free. These were not measured apart | p99 of three hours of seed 2 | 264 | 171 |
| Without the rising weight | The same | 178 | 198 |

Failures that a certain cause explains are now dropped beyond the first four. That was not measured by itself, and did not suffice to keep the cluster below its limit.

## Other gains

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Probes use test reports: passed targets, every failed target, and early failures | `peak`, 400 slots, with reports against without | 106 | 82 |
| Three probes measure the duration of a group before the switch | `fixed_cost_share` 0.5, seed 1 | 230 | 175 |
| A large farm forms no groups for a backlog ([why](groups-order.md#what-the-order-costs)) | `conflict-overload`, seed 1 | Over 600 | 333, with that period's gains of the other policy |
| Values for failures without a target, from 800 steps of SPSA | `small-team`, 60 seeds | 169 | 146 |
| 80 steps of SPSA on the base values, and smaller probes for old changes | `peak`, 200 slots | 213 | 197 |

With the limit of a third, the fastest trial probe let all three first evaluation seeds of `fixed_cost_share` 0.5 form groups, for a p99 of 210. A trial now needs a share below 0.24, and that row was evaluated again on other seeds.

The fault simulation found two livelocks in these. A trial repeated its failing members in a queue's only slot, and the build of an urgent change was stopped at its first reported failure, so that it never got a verdict.
A restarted planner also ended the attempts that it had restored, because it did not know their blame. With a restart every 42 minutes, p99 fell from 725 to 169 once it let their builds finish.

## What did not work

| Idea | Result |
| --- | --- |
| A probe beside each group, which no hold refutes | 203 with it and without, on `mixed` |
| Larger groups with three or four hedges | 110 against 103 on `peak` with 400 slots. Escaped conflicts cause more stalls than double flakes |
| Three or four overlapping probes of seven changes | 104 to 107 against 103, with p50 up by 6 |
| Smaller probes after each failure of a change | 192 against 197 with 200 slots, and 101 against 102 with 400 |
| An attempt instead of a solo probe, with one build at a time | 207 against 204 with 200 slots |
| A lower priority for verdicts | 213 against 211, and failures take 40% longer |
| A longer wait for members on a small farm | 164 against 150 |
| Half the wait and twice the refreshes | 105 in both cases |
| Larger groups at `fixed_cost_share` 0.8 | 175 to 187 against 163 |
| With reports, a hazard weighted by the members that it would hit | 133 against 128 on `layered` at 3,600 an hour |

A profile of the simulation is flat: no method takes over 3% by itself.

## What limits the missed rows

- **`peak` with 400 and 200 slots.** A verdict takes two failed builds of the change alone, and a check. With the solo probes before it, that is 17% of 400 slots and 30% of 200. The prototype accepted one such build.
- **2,400 and 3,600 an hour.** One or two conflicts per build duration escape the probes, so the median change spends two builds in the queue. The slowest need three or four probes before that. On `layered`, they have about 60 targets, and nearly every probe fails one of those.
- **`mixed` with 400 slots** had 104 before these changes, on other seeds, and now has 123. The slowest changes of one seed had about 190 targets and needed six probes. The stricter check of untested pairs may be the cause; that was not measured.
- **`mixed` at 2,400 an hour.** Three of four evaluation runs were stopped before their end, one of them with 5,700 sound changes still waiting, so a collapse is not ruled out. Conflicts on one target mask each other, and the inference does not yet separate them by test.
- **`fixed_cost_share` 0.8 and 0.5.** The builds need about 25% more slots than there are. Verification costs nearly a build per change, and without it defects refute their dependents. At 0.5 the queue forms no groups.
- **`small-team`.** Verdicts, their solo probes and their checks take a third of the ten slots.

The group planner still ignores hints and the price of a shared budget.
