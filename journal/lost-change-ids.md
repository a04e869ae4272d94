# Ids that a restore loses

## Problem

One run of the [audit](audit.md) at `21fe771` found two mainline commits with one `Mergeq-Change-Id`. The change had been submitted
and had landed after the backup, and its branch was then force-pushed. The audit repeated the submission, as the restore procedure
says. The restored queue had no record of the id, so it built and landed content that nobody had submitted under it.

## Options

| Option | Outcome |
| --- | --- |
| Let the checker accept two commits with disjoint diffs | Written and withdrawn: it weakens the check |
| Tell users to skip the ids that landed | Briefly documented. A client that retries by itself reads no procedure |
| Store the lost ids when the leader reconciles the mainline | Not built. It needs a new stored format, and submissions would have to wait for that reconciliation |
| Look only at the commits since the branch's fork point, which a submission already reads | Not built. It misses a branch that was rebased past its own landing |
| Each coordinator keeps the trailer ids of the newest 100,000 commits | Chosen |

The last needs no replicated state, so it also holds after an erased disk. Only a branch that would merge is refused; an unchanged
one still fails as `empty_diff`. The limit is 83 hours of peak load; an older lost id can be used again.

## Cost

The first scan runs during the warm-up. For 100,000 commits with messages of 480 bytes, its git commands took 1.1 s in one run on a
loaded machine. Later, a submission runs one more git command if the mainline has moved. `benchmarks/run submission`, alternating
on 32 idle AMD EPYC cores with seeds 51 to 53, in milliseconds:

| | `de8b791` p50 | p99 | `b015b51` p50 | p99 |
| --- | --- | --- | --- | --- |
| 3 a second | 322, 282, 300 | 387, 423, 432 | 322, 304, 306 | 432, 418, 459 |
| 10 a second | 283, 305, 291 | 418, 441, 480 | 303, 315, 294 | 395, 511, 423 |

The slowest submission took 560 ms before and 603 ms after.
