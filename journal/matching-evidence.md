# Both failures of a verdict must match

A verdict needs a failure, a passed check and a second failure. The second one could be weaker than the first in three ways, and each let one flake fail a valid change.

| The second failure | Rule now |
| --- | --- |
| Lacked a change that has landed, or had one that has not | Its assumptions must have held on a failed target. An equal test and message no longer excuse that, since a flaky test can also be the one that needs the prerequisite |
| Was on another target, once the change had four failures, or named none | A check must have passed on its own targets, and only checked failures count toward the four. No target of it may have a fault of the mainline |
| Followed a check that skipped the target | If reports name the failed target and the check does not report it, all targets of the failed build must be checked (`CheckReports`). The leader keeps this in memory, so after a restart it may take one more check |

From rules version 6 the state machine also rejects a refuted supporting build, because an earlier verdict of the same round can refute it. The log's checker found that on `peak`.
It checks the first two rules on its own, for the verdicts that `failure_confirmed` marks with `matching_only`, so the logs of release 0.6 still verify. The log lacks the failed tests, so it cannot check the third.

## Cost
In release 0.6 about a third of the verdicts of one `mixed` run cited a probe, which lacks most dependencies. Without that evidence, chains of defects resolved later. Three changes to the policy recover it:

1. The forecast counts no failures of dependents, whose trees are often refuted.
2. A build that a verdict lacks has five times the value.
3. A probable defect gets a probe with exactly the likely dependencies on its failing target, which no change on another target refutes.

Means over paired seeds, in minutes. False rejections are totals.

| Workload | Code | p50 | p99 | False rejections |
| --- | --- | --- | --- | --- |
| `mixed`, seeds 1 to 5 | Release 0.6 | 37.1 | 57.2 | 6 |
| | The new rules alone | 40.6 | 66.3 | 9 |
| | With 1 and 2 | 38.1 | 63.2 | 5 |
| | With 1, and a factor of 30 | 39.2 | 60.5 | 5 |
| | With 3 | 38.9 | 66.8 | 5 |
| | With all three | 37.4 | 58.0 | 6 |
| `mixed`, seeds 11 to 16, not used for that choice | Release 0.6 | 39.7 | 60.2 | 2 |
| | With all three | 37.2 | 54.5 | 3 |
| `peak`, seeds 1 to 8 | Release 0.6 | 37.1 | 53.2 | 3 |
| | The new rules alone | 37.2 | 53.9 | 3 |
| | With all three | 37.8 | 53.6 | 2 |

That is 11 false rejections each, and no difference in p99 that so few seeds can show: two nearly equal policies differ by 7 to 20% on one seed.

A check on the team's CI has no reports unless the CI uploads them, so there a failure with uploaded reports takes a second, wider check.
