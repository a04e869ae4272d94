# Exits from waits, and what a result proves

Models that tested release 0.4 on real processes found some twenty ways in which a change never became final, or failed although it was valid. They share a few
causes. Rules version 4 and the leader's monitors now follow the two tables below. Each `bug-*.md` that links here names its own test.

## Waits

| A change waits | Exit |
| --- | --- |
| `mainline_broken` | A check passes on its broken targets, or `RetryHeldChange` after a backoff. At once if it failed only on repaired targets. After a slowdown, only the retry, for 24 hours |
| The pass of a retry | The next check, whether it passes or fails |
| `mainline_rewritten` | A check of its targets passes. It is retried if that check fails or cannot run |
| `rewrite_conflict` | The content returns, or it fails after 24 hours |
| `suspected` | Its former dependencies are final |
| `prerequisite_held` | The earlier changes are released. It is retried while the mainline has a fault, because it may be the fix, and fails if it [fails with them too](bugs/verdict-held-change-delays-verdicts.md) |
| `parent_held` | Its parent's exit |
| `contained` | The verdicts of the changes that [have its commits](bugs/k37-contained-branch-fails.md). It is [retried](bugs/verdict-contained-fix-never-lands.md) while they are held, if it may be the fix or a prerequisite |
| A deferred failure | A check and a confirming build. Without a trusted active worker, a new check. On a broken target, a hold |
| Required passes | Every policy funds them |
| Lost builds | After 8 the failure is deferred, and confirming builds visit each worker |

The time of a hold, the number of retries and the first sequence are replicated (`HoldHistory`), so a failover resets no backoff and no order.

## Results

| Result | Proves |
| --- | --- |
| A pass | That tree and that worker work. It outweighs earlier losses |
| A failed command | Evidence against the change, if its tree was right, a check passed after it ended, and it repeats on a trusted worker |
| The head does not merge | A verdict, unless an earlier conflicting change is held or behind it |
| Another change does not merge | Nothing. It is discarded once the head has no dependencies |
| Lost with a shutdown or after a cancel request | Nothing |
| Lost otherwise | Counts only toward `builds_lost`. Overlapping losses count once, and 3 of the 8 must follow a passed check |
| A check of several targets times out | Nothing about the mainline. It is split, and passes of the parts add up |

## The simulation

`LivenessTest` runs 12 changes and perhaps a fix on one to three workers with a budget of 1 to 4, under all four policies. It has broken workers, restarts, early losses,
timeouts, merge conflicts, prerequisites, a breakage, stacks, batches, holds and moves, and no flakes. Every change must be final within 100 builds per change after the last fault.
A second variant ends the breakage without a fix. With `-Dliveness.rulesVersion=3`, 43 of the 60 seeds of each variant fail. On 7c3a4259, 43 of the first variant's fail too. It also found these, which no tester had:

- A change that loses its builds on the good worker and fails on a bad one never reached 8 losses, because each failure reset the count. Only a failure on a working worker does now.
- Checks kept going to a bad worker. Each opened a fault, and the end of each fault discarded the evidence against a change. Workers that failed a check are now avoided.
- `best-first` broke ties by sequence, not by rank. With an urgent change it funded and preempted one build forever.
- On a broken mainline no worker is quarantined, so a bad one kept the fix from its three passes. Failures that a pass of the same path contradicts are now discarded there.

## What failed

- **Counting a failed check against its worker once it passes elsewhere.** It looked the same as a real recovery, so avoiding that worker replaced it.
- **A limit on inherited targets under every rules version.** A second reader showed that it dropped 6 of 110 changes that release 0.4 had acknowledged.
- **Waiting for every held change.** A fix that a hook declined waited for the changes that waited for it. A change with a pass no longer waits for such holds.
- **Adding up checks of parts for a timeout.** A slow service then failed a valid wide change. Such timeouts must now last.
- **Retrying a held change behind a pending fix.** It landed ahead of earlier held changes. The retry now waits, for at most an hour.
- **Holds ahead of a long queue.** With the order of acceptance stored, 19 holds in a burst of 1,500 changes on one target caused 60 holds of failing changes, and the planner's work per build
  rose from 2,660 to 5,943. Release 0.4 had been cheaper only because it lost that order. A suspect with more than 256 dependents is no longer held, which gives 2,608.

## Limits

- A change on `*` whose check times out [is held](bugs/verdict-full-build-timeout-breaks-all-targets.md) until the timeout is raised or the change is cancelled.
- A failing change behind three or more changes that are held for the mainline [waits for the repair](bugs/verdict-held-change-delays-verdicts.md), because it may need any combination of them.
  Any of the 2^n - 1 combinations can be the only one that passes and the one that lands, so a verdict without a build of each fails some valid change. Each takes two builds, during which the held changes block the queue.
  A higher limit only moves the case, and the wait ends with the repair.
- A long slowdown [fails a valid change](bugs/verdict-split-check-fails-valid-change.md) if no earlier pass shows that its build can fit into the timeout.
  A slowdown of any length gives the same results as a build that is too large. That one must become final, so each rule fails a valid change in some slowdown. The verdict names the timeout as the remedy.
- A pass on some targets makes a worker trusted for all. That matters only for the second failure, so a valid change still needs a flake or two bad workers to fail.
- With one worker, `builds_lost` cannot require losses on several, and on an idle queue it cannot require passes of other changes. Release 0.4 promised both, and left such changes pending forever.

## Cost

Each row compares release 0.4 with commit 27a5a8fe on the paired seeds 9,001 to 9,100. Times are geometric means in minutes,
with the relative change and its standard error. False rejections are means per run, with the standard error of their difference.

| Profile | Seeds | p50 | p99 | p95 time to fail | False rejections |
| --- | --- | --- | --- | --- | --- |
| `peak` | 100 | 37.0 to 37.8, +2.2% (0.2) | 51.2 to 56.0, +9.3% (0.8) | 47.5 to 50.4, +6.3% (0.6) | 0.54 to 0.49 (0.03) |
| `mixed` | 100 | 32.8 to 32.9, +0.3% (0.6) | 53.0 to 53.9, +1.6% (1.3) | 50.4 to 50.1, -0.7% (2.0) | 0.78 to 0.65 (0.07) |

On `mixed`, 4.84 intermittent defects landed per run before, and 4.70 after (0.13). The changes were not measured one by one. The likely cause of the cost on `peak` is the stricter evidence: refuted failures no longer count, and a check must not pass before the failure ends.

The earlier commit 289743de had the same p99 on `peak`, and +2.0% (1.2) on `mixed`. The simulator has one permanent worker and no repository, so these figures omit the rules for quarantines, CI jobs, added dependencies and contained branches.
