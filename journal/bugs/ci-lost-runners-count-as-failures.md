# A loss of all runners can count as evidence against a change

`fault-tests/run team-ci --github --budget 40 --check-s 10 --rate 1200` failed 1 of 180 valid pull requests. That scenario was not repeated with the fix.

**What happened.** GitHub reports the job of a lost runner as failed. One kill of the runners failed 38 runs within a second, and none passed. The planner declared an outage after two such kills of that run,
but not after this one, and kept its failures. The replacement of one run then hit the change's planted flake, and a check of the mainline that was funded after the kill passed.
The two failures and that check confirmed the verdict, 3 s before another run of the change passed.

**Cause.** `OutageScan` scores only failures without a common suspect, and needs 12 of them at the prior failure rate of 5%. Most of the 38 runs were hedges or dependents, on about 12 distinct targets,
so the burst was at the threshold at best (counted from the events; the scan's score was not logged). The scan ignores the strongest evidence, that builds with different start times ended together.
`EvidenceAccount` rightly assumes that one outage cannot cause both failures, but the second was a flake. Six such failures and one flake reproduce it in `OutageRecognitionTest`.

**The fix.** `FailureBurstMonitor` discards the failures that end within 2 s, with no pass among them, if five have no common suspect and those started at three times more than 2 s apart. It declares no outage.
It stops at eight discarded failures of a change, so a defect whose builds always end in bursts still fails. A lower threshold of the scan was not tried, because it would affect every workload.
`mergeq simulate peak mixed --hours 3 --seeds 1-3` prints the same table before and after.

**Smaller losses.** On the team's CI, two failures with different starts that end together are a burst, whatever their changes. A busy CI, or one that is polled, has such coincidences by chance,
so `CoincidenceHistory` counts them: a size is discarded only while at most three, plus 3%, of the last hour's clusters have reached it. That bounds the cost on any CI. `CiSimulationTest` loses the runners of two changes and adds one flake;
without this, seed 2 fails a valid change.

| Option | Result |
| --- | --- |
| A third failure for every verdict on a CI | Not built: every defect would keep its dependents waiting for one more run, and a run and its hedge are lost together anyway |
| The text of GitHub's annotation of a lost job | Not built: it is undocumented, and has several wordings |

**One runner on GitHub.** GitHub concludes a lost job with `failure`, but none of its steps has failed: the running step has no conclusion or is cancelled, or the job has no steps.
Pull requests [115569](https://github.com/ClickHouse/ClickHouse/pull/115569) of ClickHouse and [7817](https://github.com/isaac-sim/IsaacLab/pull/7817) of IsaacLab show such jobs; mergeq was not run on GitHub.
`LostJobDetector` reads the steps of a failed job, and counts it as cancelled unless one has failed. A change that kills its runner still fails, after eight losses.
That costs one REST request for each failed required job, and for the first failed job of a workflow. `GitHubCiIT.jobOfALostRunnerIsNoFailure` tests it.
Buildbot repeats the build of a lost worker, and a commit status `error` already counts as no result.

**Limits.** On a CI that reports a lost runner exactly like a failed test, a loss of one run, or of runs that all started within 2 s, is indistinguishable from a flake and counts as one. So does a loss that a CI reports more slowly. A planner that is rebuilt from a snapshot before the discard does not know the burst.
`CiSimulationTest.lossOfOneChangesRunnersAndOneFlakeFailNoChange` is expected to fail. Its statuses are those of two flakes, so only the further failure of the table above would help.

**Also found.** `SimulationTest` with jobs never decided a change in seed 5, with or without this monitor. While a change lacked a confirming worker, `BaselineChecks` ignored the passed checks, so with a size limit
of one target it checked the failure's first target forever. It now repeats a check only once all targets of the failure have passed one.

That failure hid another, in seed 10, which has two workers with one slot. Under overload, `VerdictAttempt` probed a defective change for ever on the worker that had passed no build, so no failure counted.
Each failure got a check on the other worker, and the change's dependency never got a slot. A change with dependencies now gets no further probe after eight failures.
The first 90 seeds with jobs passed with those two changes.
