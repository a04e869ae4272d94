# Groups in a flaky repository

## Problem

`flaky` on 270 slots had a p99 of 218 simulated minutes (tuning seeds 1 to 6). In one run, almost nothing landed for 100 minutes while 2,000 verified changes were in the queue.

A group has members on dozens of targets, so the groups form one chain, and the slowest group delays all later ones. The first group of that stall had 15 members, which flake in 54% of its builds.
It got two builds at a time, and failed four rounds. The planner assumed a quarter of the true flake rate: it counted a flake only once the failure concerned no undecided change, and in a stall nothing is decided.

## Decision

- The rate counts the posterior flakes of the failures that are still open, and each pass at once. Every solution of the clusters is then a step of expectation maximization. Waiting changes get the new rate.
  It reaches 60% of the true value an hour after groups start, and 80% half an hour later.
- A path may have the four hedges that the state machine allows. It had three.

| Change | p99 | p50 |
| --- | --- | --- |
| Before | 218 | 155 |
| The flake rate | 186 | 120 |
| And a fourth hedge | 170 | 113 |

On 27 to 100 further seeds, `peak` and `mixed` on 400 slots, `peak` at 2,400 an hour and a small team change by under 3%. One queue with three times more work than its 20 slots is 6% slower (standard error 2), for a reason that was not found.
`CauseRatesTest` shows the first change.

## What did not work

| Idea | Result |
| --- | --- |
| A group weighs 0.3 times the changes that wait for it | -2% here, but +3% with a broken target and on `peak` and `mixed` with 400 slots (27 to 48 seeds each). [`groups-blocked-weight.patch`](groups-blocked-weight.patch) |
| No group with a flake hazard above 0.4 | -4% (standard error 4) |
| New and repeated changes never share a probe | -2% (4) |
| Probes shrink with each failure of a member | -3% (2.5) here, and +1.5% (4) on `peak` with 400 slots |

[`groups-experiments.patch`](groups-experiments.patch) has the second and third.

## What stands in the way of 120

The slots. 270 of them give each change 0.56 builds. A first probe waits 17 minutes for a slot, and half of all probes fail. The slowest 2.5% of the changes were held for 120 minutes, and had 4.3 probes, of which 1.6 flaked.
Without test reports, a failed probe clears none of its members.
