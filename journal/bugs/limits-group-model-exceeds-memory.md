# The model of groups could exceed its memory, or stay empty for one change

**Found by** a model that reviewed the [limit on the planners' memory](../planner-memory.md).

| How it showed | Fix |
| --- | --- |
| A change that cannot be held entered the model without asking. 1,000 urgent changes on one target took 21 MB of a limit of 3 MB, and the size is quadratic. So did the stack ancestors of any change | Every change that the intake adds, and each of its ancestors, asks first. One that cannot wait may use twice the queue's limit. Beyond that the queue stops forming groups, and the other policy's window takes over |
| A final change stayed in the histories of its targets for at least four build durations, after admission had stopped counting it | It is charged. All final changes are forgotten when they take more than the undecided ones, and more than remains free |
| One wide change that lacked memory kept all later ones out | It keeps out only those that conflict with it, and enters regardless once it is older than the whole model |

`fillModel` also reads the whole model once per call. That was left, because the same refresh updates the risk of every modelled change.

**Cost.** A queue that stops forming groups funds nothing until its next decision, for up to 2% of a build's duration. Without its final changes, the model cannot name a landed partner of a conflict.

**Test.** `ChangeIntakeTest` has one case for each row.
