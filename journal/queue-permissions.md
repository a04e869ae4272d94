# Who sees a queue

## Problem

Every route held the one `QueueService`, and every user could read everything. With several repositories, a title, a target, an event, a health message, a build log or
a metric's label can each reveal a repository that the user may not read. There are about 40 routes, and more will follow.

The options were weighed by reading the routes. Only the chosen ones were built.

## Where it is enforced

| Option | Result |
| --- | --- |
| A filter on each response | Each new field can leak, and a page would be filtered after it was cut to its size |
| A declared scope for each route, resolved by the router | The lookup would precede the read barrier, so a follower could answer `not_found` for a change that was just accepted. It would need a second barrier |
| Routes get their queue from `QueueAccess` | Chosen. The lookup runs behind the barrier, and a route for one queue has no other service to read from |

`QueueAccessTest` walks the server's own list of routes with a user who lacks the right, and requires that a user who has it does get the data. So a new route is covered without an edit of the test.

A write looks its queue up on the state thread, because the read copy's thread can be busy for readers. The default queue needs no lookup, so a cluster with one queue submits as before.

## What is granted

Rights belong to a repository, not to a queue: a pattern creates queues that no operator has named, and the code host knows only repositories. A submitter of the users file without
`repositories` keeps the cluster's own. "All" would have been shorter to configure, but adding a private repository would then have published it to every existing token.

An administrator on the code host administers one repository. Such a user gets no backup once the cluster has a queue that the user cannot read.

## Names that are used again

A name can be removed and added again for another repository. The first design passed the queue's first sequence to every read of the history. That covers changes, but not events and logs,
and `QueueService.getHistory` cannot read the state. A creation time in the state would have been ambiguous within one millisecond. The history now records each removal itself, with the event
sequence and the number of final changes at which the successor starts.

The ledger forgets a build when it ends, and its events expire, so each build of a queue other than `default` gets a permanent row. The check follows the read of the log: before it, a build that did not exist yet
counted as the default queue's.

## Events

A cursor counts the events of all queues. Cursors for each queue would need a further index row for every event, and a vector for a reader of several queues. So a request scans at most 20,000 events and
returns the cursor that it reached. Gaps reveal how busy other queues are, as the budget's use does.

Without `queue`, the events are those of `default` and of the cluster. Sending all would have made an existing program read another queue's `landing_paused` as its own.

## Metrics

`/metrics` needs no token, so a label with a queue's name would publish it. It has only sums, in a constant number of series. The series of single queues need a token, and stop at 250 queues, because
anybody who can push a branch of a pattern adds a queue.

## Rules on authors

They are settings of the queue, and the state machine applies them. In a coordinator's configuration they would have been needed in three paths (simulated changes, branches and pull requests), could differ between
coordinators, and the limit would race between them. The refusal is `permission_denied`: clients retry `queue_full` for 10 s, each time with a new analysis of the branch, and those of release 0.5 cannot parse a new code.
