# The shape of core

## Problem

A build had one change, one leased worker and the one mainline. `Build` was a build, a container of jobs, a job's run and a check, the last two with a
placeholder `PendingChange`. `QueueState` mixed the cluster's ledger with the queue. The source compared rules versions about 130 times, and the packages
`queue`, `ledger`, `mainline` and `attribution` all depended on each other.

The constraint was exact replay. The golden logs of versions 1 to 4, the replay checksum of the first release and the recorded clusters
of all four releases had to give their old results. The checksum caught one changed rejection message.

The alternatives below were weighed by reading and by counting call sites. None of the rejected ones was built, and no step was made for speed.

## Builds and runs

A `Build` has a `BuildSubject` and `Run`s. The only run of a build without jobs shares its id and is not stored, so the snapshot and the events keep their
format, and a 0.5 follower reads a snapshot of this release. `RunRecord` has the field numbers of `BuildRecord` for the same reason.

`StopReason` is stored only if it differs from what releases up to 0.5 read from the message. Always storing it would be simpler, but an absent value has to mean
"read the message" for old data, and "none" would then need a field in every report.

A run on a team's CI has `SessionId.NONE`. A nullable session would have changed about 30 call sites that only compare it. `FinishBuild` refuses such a run, so that
no worker message can release its slot.

## Queues

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a command names its queue | The envelope `InQueue`, absent for `default`. A service for one queue can wrap whatever it sends | A field in each of about 50 commands |
| How an event names its queue | A parallel list in `Transition`, and a field of the row | A wrapper event: each `instanceof` in the dispatcher, the logs and the metrics would silently miss it |
| Change ids | Unique in the cluster, so that `explain ID` needs no queue | One namespace for each queue |
| Sequences | One counter. The history's keys, `SequenceIndex` and the event mapper stay as they are. No reader uses the difference of two sequences | A counter and a key prefix for each queue |
| The snapshot | The fields of the cluster and of the default queue share one file under disjoint numbers | A `default_queue_` copy of every field |
| Workers' health | Quarantines and drains belong to the cluster. The record of which worker has passed a build stays with each queue | That record in the cluster: a pass in one repository says nothing about another's toolchain, so two workers that lack it would confirm a false failure |

A transition evaluates only the addressed queue and those whose runs it affects. A queue that is removed and added again starts at a later sequence, and does not
see its predecessor's final changes, whose mainline indexes would be wrong for it.

The history's indexes by state and author do not have the queue yet. Listing one queue needs another index.

## Groups

Putting a group into each member's lists of builds would have needed a filter in every rule about failures, hedges and confirmations. One missed filter fails a
valid change. `GroupLedger` keeps groups apart, so those rules cannot see them. Outcomes scan the live groups, of which there are about as many as slots.

A move refutes every group that has the moved change in its tree, although some would stay valid. Failed groups are not retained: a new leader loses that evidence,
which costs time only.

`GroupPropertyTest` compares the mainline with the tested tree on every landed target. It passed 1,500 seeds. Its first oracle treated `*` as a target, and so
objected to the order of two independent changes; that was the test's error.

## Rules versions

| Option | Result |
| --- | --- |
| A frozen copy of the old state machine | About 10,000 duplicated lines, and the planner reads the live types |
| An enum of old behaviours | Renames each comparison, and leaves the old logic where it is |
| A legacy subclass of each manager | The managers create each other, so each needs a factory |
| `Rules` with legacy subclasses | Chosen |

Where an old rule has logic of its own, that is now in `legacy`. About 20 methods of `Rules` only switch a newer step off. `ContainedChanges` still has both its
version 4 and version 5 branches, behind `returnsDisplacedChanges`.

The constants that remain outside `legacy` bound the size of the state or of a command, except for two limits that the manual promises: the rounds in which urgent
changes may pass a change, and the day for which a rewrite conflict is held.

## Packages

Layers replaced topics. Only three references pointed upwards, all to static queries of `ContainedChanges`, which became `Containers`. The cost is about 100
package-private members that became public. The mutable ones are `@Internal`, which `ArchitectureTest` keeps out of other modules.

## Exact rules and limits in release 0.6

### The state machine

The *cluster* has the budget, the workers' sessions, the quarantines on which two repositories agree, the epoch and the rules version. Each *queue* has its changes, mainline, required jobs,
pause and outage. A command addresses one queue, by default the one named `default`. Change ids, sequences and build ids are unique in the cluster.

A *build* tests one change, a *group* of changes or the mainline alone. It has a *run* for each required job, or one for the worker's own command. Only a run holds a slot.
A run on the team's CI has no worker; the leader drives it.

Each package of `core` uses only those above it in this table.

| Package | Job |
| --- | --- |
| `model`, `command`, `event` | Immutable values, inputs and outputs |
| `state` | The mutable state, the views that other modules read, and `Rules` |
| `builds` | Funds, cancels and finishes builds, runs and groups, and records the passes that let a build skip targets |
| `verdicts` | Lands, fails, holds and moves changes |
| `attribution` | Records checks, quarantines and outages, and validates the evidence that the leader presents for a failure |
| `managers` | Submissions, controls, landing intents and sessions |
| `snapshot` | Copies and restores the state |
| `legacy` | The rules of earlier releases |
