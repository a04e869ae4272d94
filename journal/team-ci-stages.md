# Pipelines that stop at a failed stage

**Problem.** On real Gitea, a CI ran `ci/linux` and started its other checks only after that had passed. With a budget of 2 and the tutorial's options, one defective pull request
stopped the queue: its build and its hedge each kept a slot, waiting for checks that never reported. The problem said that the CI "has not started" the runs, and advised `mergeq ci release`.
Four releases in a row changed nothing, because a release discards the run's result, and the next run stopped in the same way. A commit status `error` in the first stage does the same.

| Option | Result |
| --- | --- |
| `--ci-timeout`, which existed | It ended the stop in the trial. But every failed run then keeps its slot for the CI's whole timeout, and a verdict needs two of them in a row |
| Record the failure at once, and keep the slot | Added later, for the default settings; see below. Each defective change still leaks at least two slots |
| Let a release record the failure | Not built: every defective change needs an administrator twice |
| End such a run after `start_timeout` | Not built: a CI that posts no status for a queued check would exceed the budget whenever it has a backlog |
| The operator states that the CI fails fast | Chosen. Like the timeout, it is a fact about the CI that statuses do not show |

Without the option, the problem now names it. Runs that are already stuck end when it is set. A passed stage ends nothing, so the gap between two stages is safe.

**Without the option.** Once the other checks have been silent for `start_timeout`, the leader finishes the run as failed with `keepsSlot`, and the same command charges its branch to an adopted run.
That reuses the runs that a restore charges, where a run with both a result and a slot would have been a new state for every rule. The verdict follows while slots are left, and a release no longer discards the failure.

**No release is safe without an option.** A CI that queues the next check without a status, and starts it an hour later, reports exactly the same until then. A slot that was reused meanwhile breaks P3.

| Evidence that the check was skipped | Counterexample |
| --- | --- |
| In every earlier run, it began only after the other had passed | Its machines always have a longer backlog than the other check takes |
| It has since started in a run that was pushed later | The CI takes the newest run first, or has priorities |
| The branch has been deleted | A queued job fetches the commit, or starts and then fails |

The first two together would fail only on a rare CI, but would make P3 rest on a guess that the operator has not made. None was built.
`CiSimulationTest.failedStageReleasesItsSlotUnderDefaultSettings` is expected to fail, and `checkThatWaitsUnreportedAfterAFailureKeepsItsSlot` has the other CI.

**A CI that dies during a run** leaves a `pending` status. A fixed threshold would fit neither builds of one minute nor those of three hours, so the problem appears after three times the longest of the last 100 passed runs. It releases nothing.

**Limit.** If the only required check is that of the last stage, a failed run reports nothing at all, and the option cannot help.

## Exact rules and limits in release 0.6

### Pipelines with stages

Some pipelines start a check only after another has passed, and report nothing for it otherwise. A failed run then keeps its slot, because mergeq cannot tell such a check from one that waits for a machine.
After `--ci-start-timeout` its failure counts, and `mergeq status` shows a problem. The queue stops when such runs hold all slots. For such a pipeline, name a check of every stage with `--ci-check`, and add `--ci-fail-fast`. A run then ends once a check has failed or was cancelled, and no reported check is still pending.

A check that runs beside another must report `pending` before that one can fail, or the CI can exceed the budget. Actions, and Buildbot with `--ci-buildbot-url`, do not need the option.
