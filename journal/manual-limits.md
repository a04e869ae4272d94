# Where the manual of release 0.4 promised less than the brief, or contradicted itself

A model listed these from the documents. Each row says what the system does now.

## Weaker promises

| | Release 0.4 | Now |
| --- | --- | --- |
| 1, 2 | Intermittent defects land, and flakes fail valid changes | Known other causes no longer count. The rest [has no fix](bugs/k28-false-rejections.md) |
| 3 | A hold reverses a conflict | [Fixed](bugs/verdict-k1-hold-reverses-conflict.md): a suspect is held only after a failure of its own |
| 4 | A directly pushed change is `landed` without a build | Kept. The queue reports what the mainline has, names no build, and checks the mainline. P2 now says so |
| 5 | An undeclared dependency can break the mainline | No fix: the queue cannot observe it. The recipes now find more edges, and widen in doubt |
| 6 | A change can edit its test script, or without a sandbox report a pass | Kept. A job can read its script from the mainline, and the sandbox is the default |
| 7 | With merge commits, only the first-parent history is linear | Kept. That history is the order of landing |
| 8 | A pending child undoes its parent's revert | [Fixed](bugs/git-K10-child-undoes-revert.md) |
| 9 | A force-push removes landed changes, and holds others without limit | The hold ends after 24 hours. Removed commits are not pushed again, because an operator removed them |
| 10 | A majority of empty or older disks loses changes silently | [Empty disks are detected](bugs/ops-K20-empty-majority.md). A majority of older copies cannot be told from lagging coordinators |
| 11 | A recovery or restore loses requests, and a cancelled change can land | The data is gone. The commands print the time of the loss, and [pause landing](bugs/k19-restore-forgets-cancellations.md) |
| 12 | Changes wait without limit on `jobs.yaml`, a branch rule or a hook | [Repairs land](bugs/builds-known-k23-fix-of-jobs-cannot-land.md), and [a declined change blocks no other](bugs/git-transaction-hook-stops-landing.md). An unknown branch rule still stops the queue, and is named |
| 13 | `submit --wait` hangs, and the run with 1,000 workers did not drain | The hang is [fixed](bugs/ops-K2-wait-outlives-coordinators.md). The run has not been repeated |
| 14 | The queue stops with a majority alive | [Fixed for five coordinators; three have no safe fix](bugs/k11-second-fault.md) |
| 15 | A suspended or cloned machine, or a container, outlives its slot | [A suspension is counted](bugs/builds-outlive-their-slot.md). The others are assumptions of P3 |
| 16 | Builds exceed a lowered budget until they finish | Kept. The budget in force falls as they finish, and cancelling them was [a bug](bugs/verdict-lower-budget-cancels-builds.md) |
| 17 | A push completes without a quorum, and a write with status 503 can take effect | No fix: a request in flight cannot be recalled. Each was decided with a quorum |
| 18 | A change waits for up to 8 passes, or without a build | Kept. Both bound a cost, and the README now mentions the passes |
| 19 | Refunds are late | [Preemption takes one round](bugs/k32-cascade-takes-two-rounds.md). A dead worker's slots must stay charged for its lease |
| 20 | The sandbox leaves the network open | [Fixed](bugs/k31-sandbox-network.md). Limits on memory and disk belong to the worker's unit, and logs stay readable by every user |
| 21 | Unreadable credentials and revoked rights fail open | Fixed: [files](bugs/ops-K8-unreadable-users-file.md), [rights](bugs/pulls-k9-revoked-right-stays.md). The deployment page still described the old behavior |
| 22 | A local cluster's workers can use the account's push credentials | Kept. They run under that account, and the sandbox hides its home directory from builds |
| 23 | `queue_full` under load, and services that ran only against test servers | Kept, and stated in the README |

## Contradictions

| | Subject | Resolution |
| --- | --- | --- |
| 1 | Untested changes and direct pushes | The README says that the queue pushes none, and P2 names the exception |
| 2 | One pass or several | The README says both |
| 3 | Files that are reloaded | `ca.pem` is read again for an added coordinator, and members come from the peers. The configuration page says so |
| 4 | The number of coordinators | 1, 3 or 5 at creation, and up to 7 later |
| 5 | Caches of unlanded code | The changelog of 0.4 now excepts a build's own dependencies |
| 6 | The `wait_reason` `outage` | Added to the table |
| 7 | Holds of urgent changes | Only a hold as a suspect is excluded |
| 8 | Webhooks and empty approvals | The check needs a webhook only if the host loses [two records of pushes](bugs/pulls-k5-empty-approval-lands.md), which the README lists |
| 9 | The default merge method | The field defaults to `squash`, and `connect` sets `merge` |
| 10 | A repeated id after a restore | `empty_diff` if the branch has landed, and `conflicting_content` if it has new commits |
| 11 | The repair of a job that never passes | It [lands through the queue](bugs/builds-known-k23-fix-of-jobs-cannot-land.md) |
| 12 | Which of two conflicting changes lands | The earlier one, unless it was held for a failure of its own |
| 13 | Who cancels a pull request | Its author too. The table of errors says so |
