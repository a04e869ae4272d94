# A flaky test marked the mainline broken

## Problem

A test that failed 30% of its runs marked the mainline broken three times in 17 minutes, each time on another module, and a valid change was held.
`FlakyMainlineTest` shows the same in virtual time on its first seed: two breakages in 60 changes, on different targets.

Two failed checks were a breakage, which 9% of the checks of such a target begin. So was one failed check with failures of three changes, which a flaky target always has.

## Design

`FlakeHistory` estimates each target's flake rate from checks and from the builds of landed changes whose assumptions held. A breakage needs a series of failed checks
whose probability at that rate is below 10^-5: three on a reliable target, seven without a history, and ten at 30%. The rule with three changes applies only to targets
that need at most four. A timeout counts as before.

The checks of a series run concurrently, twice as many as have failed, so three take the two build durations that two took, seven take three, and ten take four.
With fewer free slots they take longer. The history is the leader's, and a follower keeps its own. A restarted coordinator starts without one.

| Variant | Runs of 60 changes with a false breakage: 30%, unnamed | 30%, naming a dependency | 10% |
| --- | --- | --- | --- |
| Threshold 10^-4; a failure counts only for the targets that it names | 1 of 60 | 17 of 60 | 0 of 60 |
| Threshold 10^-5; one that names none of the change's targets counts for all (chosen) | 0 of 100 | 1 of 100 | 0 of 100 |

| Option | Result |
| --- | --- |
| A fixed longer series | Not built. It delays every real breakage on a small farm |
| Count the failed builds of changes in the series | Not built. One defective dependency fails all of them |
| One rate for the whole queue | Not built. It hides a flaky test in a module that few changes affect |

## Cost

On seed 3 of `incidents`, the outage was marked as a breakage 4 minutes later, which changed nothing else. The breakage of one target was found at the same time as before on the three seeds that I compared.
