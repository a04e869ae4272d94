# Queues with groups stalled in rare seeds

In 5 of about 12,400 seeds of `tools/simulate-faults`, changes were still pending after an hour. Nothing landed wrongly. `SimulationTest` runs one seed of each cause, which fails without its fix.

| Seed | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 4544 | One probe of three queued changes on one target failed 193 times | Each had a third of the blame, which is too little for a probe of its own. The limit of eight failures in a row applied only outside the queue | After that many, a change shares no probe |
| 6684 | A group failed 1,092 times, and kept the only slot from its dependencies | An old pass of its first member counted as coverage of the group, so it was not split | After that many, a change joins no group |
| 584 with `--jobs`, and 6922 | One probe was funded and preempted over 6,000 times | It had to include a suspect stack parent, and a probe was stopped if suspects raised its hazard above that of its priors | A probe is stopped only if its hazard has risen since it was funded |
| 6006, policy `batch` | No build was funded | A member became urgent between the planning and the funding of its group. The group failed, and its bisection waited for changes that waited for that member | A bisection awaits only the changes ahead of all members |

The third fix also affects ordinary runs. At 240 changes an hour on 80 slots, the median p99 of seeds 50201 to 50212 was 93.8 instead of 96.1 on `peak`, and 81.3 instead of 83.0 on `mixed`.
A limit below eight would end the first two repetitions sooner, but was not measured.

With all four fixes, seeds 1 to 10,000 pass, as do 1,000 with `--git` and 700 each with `--jobs` and `--queues`. Those seeds include the ones that showed the bugs.
