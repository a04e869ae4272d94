# Landing a group

## Problem

The lander treated every prefix of the landable changes as landable. `MemberSelector` cut the list at the first change with a problem, `PushBisection` halved a refused push,
and a blocked pull request was omitted with its dependents. For a group, each of those gives a tree that no build has tested. The state machine refuses such an intent, so the
visible result would have been a lander that proposes it forever.

## Units

| Option | Result |
| --- | --- |
| Keep the flat list, and drop incomplete groups from each selection | Rejected by reading: bisection picks half of a lone group, the filter empties it, and nothing ever lands |
| A synthetic submission with the union of the targets | Rejected: the approval check and the commits need the real members |
| `LandingUnit`, which the selection, bisection and isolation handle whole | Chosen. The first member's id stands for it, and its failures are forgotten with the group, so they never count against that member |

A change's own pass takes precedence over its group, whose rest then needs one more push. Landing both in one push is sound, but then omitting one unit must omit another that shares no target with it.

## A member that cannot land

Discarding the group is not enough, because the planner forms it again. The state machine therefore records that the member is *separated*, and refuses it in later groups. A new leader knows that too.

| Option for a refused push | Builds for a group of n with one refused member |
| --- | --- |
| Separate all | n |
| Halve the group and build both halves | about 2 log2 n, one after another |
| Bisect the group's commits with the existing hook probes, which update nothing | 2, at the price of log2 n + 2 probes. Chosen |

On Gitea, a group of 14 was refused for four pushes in 10 s, the probes took 4 s, and the other 13 landed from their next build.

If the member that the bisection finds is accepted on the base alone, the hook objects to the push as a whole, for example to its number of commits. Separating one member at a time would then cost n builds in sequence, so all are separated.

A worker could drop a member that does not merge and continue. The tested tree would then differ from the funded one, and every checker would need to know. The failed merge takes seconds, so the group is simply funded again.

## Stacks

A stacked pull request is retargeted and checked only after its parent has landed, so a group with both would be blocked each time. The state machine cannot tell a pull request from a branch, so no queue with a repository groups a child with its parent.
The simulator does, which flatters groups on profiles with many stacks.

## Moves

A move refuted only the groups that had the moved change. A displaced change that returns between two members can depend on the first and be a dependency of the second. The group then waits for it, and its own build for the group. A move now also refutes the groups of the changes that it passes.

## The default size

| Option | Result |
| --- | --- |
| A field of `InitializeQueue` | A new cluster whose third coordinator is two seconds late starts at the previous rules version, and would keep 1 |
| Raise it if the queue has never had a change | The same, if a change arrives first |
| A key in the file that `cluster init` writes, applied once unless an operator has set the queue | Chosen. The files of earlier releases lack the key. A restored cluster ignores it |

## Cost of outcomes

Groups of six changes with three targets each, half of them passed and waiting. CPU time of one command on a loaded machine, one run each:

| Groups | Landing, scan | Landing, index | Any transition |
| --- | --- | --- | --- |
| 800 | 0.97 ms | 0.14 ms | 0.2 ms |
| 8,000 | 13.5 ms | 0.50 ms | 4.7 ms |

`GroupIndex` maps targets to paths, and ids to the probes that include them. The last column is `findLandableGroup`, which still reads every passed group, but only in a queue without a repository.
Skipping it for some commands would make a landing depend on a list of everything that can unblock one, so it stays.

## On real processes

All runs used the default policy as it first landed, on three cores of a loaded machine.

| Run | Result |
| --- | --- |
| `fault-tests/run groups`, seed 1, builds of 15 s | 39 builds |
| The same with seed 2, builds of 10 s | 52 builds, which misses the limit of 44. 56 changes landed from 9 builds in 7 pushes. About half of the builds were single builds and checks for the defect, the conflict and the refused change |
| `peak` at 2,400 an hour for two hours, seed 11, speedup 25, with a leader kill | Every promise held. p99 was 190 minutes, against 120 in the simulator. For 75 minutes near the end, passed groups waited behind defective changes while most slots were idle |

`verify --strict` fails after a mere leader kill, because P4 stays unchecked without a recorded loss of quorum.

## Exact rules and limits in release 0.6

### Groups

While slots are plentiful, every change gets builds of its own. A queue with 64 slots or more forms groups only when changes keep arriving too fast for several build durations, and not for one burst or the backlog after an outage.

### Turning groups on and off

```sh
mergeq queue set default --max-group-size 32   # the most changes that one build may land
mergeq queue set default --max-group-size 1    # every commit on the mainline is tested
```

A new cluster starts with 32, or with `--max-group-size` of `mergeq cluster init` and `cluster up`. A cluster that you upgrade from 0.5 keeps 1, and so does a restored backup of one.
Lowering the size discards the larger groups that are not yet being pushed. An added queue starts with the size of the default queue. The default queue forms no groups while a worker of release 0.5 is connected, or in shadow mode.

### What engineers see

A change lists a group only while it runs or can land; `mergeq events` has the others, and `mergeq logs --build ID` their logs.

### Landing

If a member cannot land, the others are built again without it:

| The member | What happens to it |
| --- | --- |
| Is cancelled, loses its approval, or is held | As without a group |
| Becomes urgent | It gets builds of its own, so that it can land during a pause |
| Does not merge, modifies no file, edits the required jobs, or makes the target graph invalid | It is *separated* |
| Is refused by a `pre-receive` or `update` hook | Probes of the hook find it, and it is separated. If they find no single member, all are |
| Cannot be checked on the code host for a minute, while the others can | It is separated |

A separated change lands or fails from a build of its own. `mergeq explain` and the event `change_separated` give the reason.
A stack child and its parent never land in one group.
