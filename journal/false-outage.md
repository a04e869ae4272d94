# One broken target was declared an outage

## Problem

With one target broken for 40 minutes, `layered` on 400 slots had a p99 of 191 simulated minutes, against 122 in release 0.5. A model found this in the review of release 0.6.
Figures are geometric means over the tuning seeds 1 to 6 unless stated.

The timeline of one run showed two causes:

- `OutageScan` compares failures with the rate that it has learned, mostly from single builds. A third of all probes fail, so under overload its score is always at the threshold, and only a failed check is missing.
  The check of the broken target supplied it. The "outage" began 49 minutes before the breakage.
- `FaultPeriods` then ignored every failure. No defect was found, soon 97% of the builds failed, and those failures kept the outage open for an hour after the repair.

## Decision

- Failed checks are no evidence of an outage while the failed targets of one have failed in all others, as broken targets do.
- An outage explains a failure that names a target only until a build passes that was funded during it. So a real outage that spares some builds cannot sustain itself either.

Together they lower p99 from 191 to 117 (-38%, standard error 5), and p50 from 132 to 68. The second rule does not act in this workload.
`OutageRecognitionTest.brokenTargetAmongManyDefectsIsNoOutage` and `FaultPeriodsTest` show them.

The cost: an outage whose failures name targets now needs two checks that fail on different ones.
The first version asked only for one common target, and only while some builds passed. A reviewing model showed that large checks always share one, and a burst of confirming builds looked like a total outage.

## What did not work

| Idea | p99 |
| --- | --- |
| No outage if most failures name one target, and the builds without it show none | 225 against 210 (3 seeds). Most failures in the interval were ordinary ones |
| Hold a change on the broken target at once, instead of after its running build | 125 against 118. There is one wave of holds instead of four, but more changes are displaced |
| Probe the oldest affected changes without a pause, to notice the repair 15 minutes sooner | 119 against 117 (12 seeds). The cause was not examined |

[`groups-experiments.patch`](groups-experiments.patch) has the last two.

## What stands in the way of 90

The same load without a breakage has about 100. The slowest changes affect the broken target: they wait 40 minutes for the repair, 20 for the check that shows it, and then need a probe and a group.
