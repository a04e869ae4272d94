# Defects that a second reading of groups and of the team's CI found

A model that had written none of the code read it. None of the defects landed an untested tree or exceeded the budget. Each test below fails without its fix.

| Defect | Cause | Fix | Test |
| --- | --- | --- | --- |
| Replicas stored different records of a cancelling group | `GroupIndex` has a group's targets at funding, but after a snapshot its current ones. With a widened member, only the restored replica refuted the group again | A second refutation has no effect | `GroupTest` |
| A passed group waited forever for a member that had its own pass and could not land | That member was a unit by itself, so the group was never selected, and its timer never began | Such a member is separated after the same minute | `GroupLandingTest` |
| After a switch to `batch`, a new batch and an older group waited for each other | Intervals of the queue form no cycle, but the default policy's groups are no intervals | No batch within another group's range | `BatchPolicyTest` |
| The default policy never built the members of passed groups that waited for each other, while the overload lasted | It split such groups, but their passes still counted as coverage | Only the pass of a current group counts | `GroupCycleTest` |
| After a switch to `batch`, a group with one pass covered a member that needed two | `batch` builds a group once | That group covers no member | `BatchPolicyTest` |
| A change whose commit was lost during its verification made every probe with it useless | Only a change in the graph was held for a missing commit, and this one never got there | An unverified change is held too | `GroupTest` |
| After `connect --no-ci`, runs kept their slots and no problem was shown | Only the driver reported problems, and there was none | The leader reports `ci_run_stuck` | `TeamCiOperationsIT` |

## Not changed: a check that never reports

It also blocks the edit of `jobs.yaml` that removes it. A worker's job has a rule for repairs, but that rests on two failures without the change, and silence is no such evidence: the CI may be down.
Waiving the check for an urgent change was rejected, because urgency would then bypass a check that guards `jobs.yaml` itself. The manual gives the remedy, which is to report the name once more.

## Cost of the rule for coverage

On `overload` with a budget of 100 and 400 changes an hour (seeds 1 to 4, medians), p99 was 193.4 minutes before and 192.9 after, with 14.0 build minutes per change in both.
The test constructs the cycle. In a real queue it needs a split followed by a merge, or a move; no simulation was seen to reach it.

## Who wins a semantic conflict in a backlog

Forty changes arrive at once on a budget of 8, with four conflicting pairs. Over 20 seeds, the later change won 61 of 80 conflicts under the default policy with groups, and none under `single-path`.
A held change keeps its order only until a probe with it fails, and the conflict itself fails that probe. These two fixes failed; [a later one](../groups-order.md) works.

| A held change keeps its order | Result |
| --- | --- |
| Whatever its failures, while its blame is low | The later change wins 60 of 80 |
| Until it is due for a verdict | The queue stalls |
