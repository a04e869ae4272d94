# Failures that no change has caused

## Problem

When one target broke for 40 minutes in a repository with test reports, p99 was 176 minutes, and one seed took 283. The outcome model blamed the pending changes on that target.
After the repair, the leader discarded their failed builds. But most builds had been preempted as soon as they reported the failure, and had no result to discard.
Their failures stayed in the model, so it built those changes one after another on 50 of 800 slots.

## Decision

A failure on a target of the mainline's fault is no evidence at all. `ExternalFailures` removes such failures from the model when the target enters the fault, and `ResultObserver` adds none while it is there.
Failures on other targets of the same build still count. The dependents therefore keep the paths on which those changes land, and need no new build after the repair.

A path waits after six failures. During a fault, only those of the last build duration count, so the changes keep trying, and one that starts after the repair passes before the check ends.

The same gap existed for outages and failing workers. What cancelled builds have reported is now discarded when an outage ends, and when their worker is quarantined.

## Options

These are geometric means on the tuning seeds 1 to 5 of the layered monorepo with `test_reports=true`, `fixed_cost_share=0.6` and a breakage of 40 minutes. No variant had a false rejection.

| Variant | p50 | p99 |
| --- | --- | --- |
| Before | 113.5 | 175.6 |
| Failures on the fault's targets are no evidence | 49.1 | 91.6 |
| **And the limit of six failures expires** | 49.8 | 88.9 |
| And the model keeps what a discarded build showed on other targets | 42.6 | 88.1 |
| And named tests of the broken target still count | 42.5 | 87.9 |

The last two were left out. The first cannot tell the mainline's discards from a worker's, and a real breakage, unlike a simulated one, names tests too.

## What stands in the way

On seeds 101 to 115, p99 is 90.8 (standard error 2.5%), without a false rejection. The slowest changes of the two logs that were read were submitted about 15 minutes before the breakage, and had not yet passed on their final path. They cannot land before a build that starts after the repair has ended: 15 + 40 + 18 to 25 minutes,
or 73 to 80. Changes on other targets wait for them. Untried: to stagger the builds on a broken target, so that one starts sooner after the repair. A p99 of 65 would need the first build of nearly every change to be its last.
