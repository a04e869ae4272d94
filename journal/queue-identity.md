# A queue's identity, and the scopes of controls

## Problem

Code that was written for one queue looked queues up by name, in the live state, and compared controls by their queue and name. Models, as testers, showed on real processes that a delayed
`resume` ended a wider pause, that a queue acknowledged its predecessor's id, and that a removal hid a queue's changes and events.

## Lifetimes

A lifetime runs from a queue's addition to its removal, and has its repository and pattern. Rights to changes, logs and events, and the selections `*` and a pattern, use the lifetime.

| Option | Result |
| --- | --- |
| Store the repository in the row of a removal | Misses every queue that release 0.6 removed |
| Keep removed queues in the replicated state | Grows every snapshot for ever, and misses the same queues |
| Derive lifetimes from the control events, which never expire | Chosen. It needs no new format. The first read that needs it scans those events once in each process; that time was not measured |

Events are filtered by the history alone. The earlier filter combined it with the read copy, which trails it.

The first version also hid a predecessor's changes from all git code. A tester found that a queue that was added again then forgot a revert in its own repository. So `QueueHistory.findChange`
finds a predecessor's change of the same repository, and only the answer to a repeated id is strict.

## Conflicts (rules version 6)

`ControlConflicts` refuses a request if one that followed its `control_version` writes the same setting of any queue:

- Pauses and resumes, and queue settings, conflict between a pattern and its queues. Those of all queues conflict with every pause and resume.
- A lift conflicts with every window and lift in such scopes.
- A removal conflicts with every control of its queues. The automatic removal of a pattern's queue is recorded for that, and so raises `control_version`.
- Equal controls of different scopes do not conflict, so a script may still send one control to a pattern and to its queues with one version.

Two pauses of different scopes commute, and could have been exempt. They are not, because one rule is easier to state, and a repeated command succeeds.

`DelayedControlsTest` applies each ordered pair of 54 requests to seeded random states, delays or repeats the first, and compares every stored setting.

## The pause of all queues (rules version 6)

`ApplyToAllQueues` validates every queue before it changes one. An administrator of some repositories gets the same command with a list of them. The cluster stores the pause for later queues.

At first only `resume --all-queues` ended the stored pause. A tester found that a plain `resume` in a cluster with one queue then left a pause that nothing showed, and that stopped every later
queue. It now covers a new queue only while some queue still has it. The same rule serves the pause of a restore or recovery, which is recognized by its actor.

## Windows of one name (rules version 6)

A lift names its window, so two windows of one name need two keys. A new field of the lift would have needed a conversion of every snapshot, and qualifying every inherited name would have changed
the API's output. Only a pattern's window whose name the queue also has is renamed, to `PATTERN/NAME`.

## Waits

A write that waits for a remote or an upload holds one of 256 permits. An asynchronous discovery would have had to continue the request, with its blocking reads, on a repository's own threads.
`WaitLimit` instead bounds such waits to 64 for each repository or user, and 192 in all. Three sources that hang together therefore refuse a fourth one's waits, but no ordinary write.
