# The progress guard

The state machine checks only safety, and funding passes a chain of vetoes in the policy. Nothing checked that some path accepts each change, so a mistake of the policy cost unbounded time:
21 of 600 small random workloads stalled for good, and `status` showed no problem. Five such stalls had been patched one by one.

## Rules
`ProgressGuard` wraps each queue's whole planner, in the coordinator and in the simulator.

| Term | Meaning |
| --- | --- |
| root | For a change in the graph, the end of its chain of nearest dependencies. For one that the planner holds, that change. For a suspect, the root of the first change that it waits for |
| front | The oldest urgent change that has a root, or else the oldest change that has one |
| overdue | The front has waited for 24 build durations, or for one without any event while no build runs and a slot is free. While the policy keeps throwing, it is overdue at once |

For an overdue change the guard releases the root, funds one build of it alone before any other command, and drops the policy's holds of both changes and its preemption of that build.
The root then lands, or fails after at most eight failures in a row, which `FailureLimitMonitor` enforces. The policy is rebuilt separately from the monitors, so those run while it throws, and no policy can preempt a check.

A build duration is the 90th percentile of the replicated recent passes. No timeout is under 60 s, and the long one is at least four times the age of the slowest build that ran during the wait.
The verdict of a dependency restarts the timer, unless the policy has held the front more than three times. The timer also runs on followers, so a failover keeps it; a restart of all coordinators does not.

| Cause outside the planner | What the guard does |
| --- | --- |
| A job without a worker, or whose slots other queues hold | Skips the changes that need it, and those that wait for them |
| A pause or a freeze | Skips the changes that it stops |
| A budget of 0, no worker, an outage, a remote error | Stops the timer |
| A broken target | Skips a held change that has had a build. One without a build may be the fix |
| A pass that awaits its push or a check; any other hold | Skips the change |
| A deferred failure | Protects it from holds, reports it if no build or check runs, and goes on to the next change |

An activation is counted once per change, and only if the guard adds or drops a command. It is logged, counted in `mergeq_planner_guard_activations_total` and in `guard_activations` of `simulate --json`, and shown as the problem `queue_stalled`.
A client of release 0.6 fails on an unknown kind of problem, so the server omits that one for the JDK's default user agent.

## Where it departs from the first design
- The front stays the same while it has dependencies. With "the oldest change without a dependency", a policy that holds and releases it would restart the timer for ever.
- It does not separate the root from its groups. A pass of its own lands it anyway, and a separation is permanent.
- It proposes no failure. Two failures would suffice for the rules, but the limit of eight does not fail a flaky change.
- Its first version dropped all builds of the policy while the root waited for a slot, and timed a slow build. A model, as a tester, found that this stopped idle platforms and delayed an urgent change.

## Activations
These are small random workloads with budgets of 1 to 16, on seeds that no rule was fitted to. All drained and passed `simulate --check`.

| Timeout in build durations | Workloads on which the guard acted |
| --- | --- |
| 8 | 23 of 200 |
| 12 | 5 of 200 |
| 16 | 1 of 200 |
| 24 | 2 of 800 |

The aim was under 0.1% of 10,000, and was missed: the rate is 0.25%, and only 800 were run on the final code. The first three rows precede the probes of [matching evidence](matching-evidence.md).
At 24, a stall that keeps the slots busy lasts about eight hours with builds of 20 minutes. A shorter timeout would report many stalls on few slots, where one verdict can take a dozen builds.

Both remaining activations had 16 slots and a chain of defective changes on one target. The oldest was held for a prerequisite and released behind them, and got no build while the policy repeated the builds of later ones.
Why it did was not found. The guard acted in none of 8 runs of `peak` and 11 of `mixed`.

Tests: `ProgressGuardTest` (eight defective policies on one and three slots), `SmallFarmProgressTest`, `OverloadProgressTest`. For more seeds, pass `-Dprogress.endSeed=10000`.
