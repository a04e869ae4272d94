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

## Exact rules and limits in release 0.6

### Who sees a queue

A user sees only the queues, changes, events and build logs of the repositories that they may read. To that user, other queues do not exist.

| User | Repositories |
| --- | --- |
| An administrator of the users file | All |
| A submitter of the users file | Those in its `repositories`, by default only the cluster's own. It may read and submit |
| A user who signs in through the code host | Those that the host lets the user read |

```sh
mergeq cluster add-user mei --repository default --repository 'https://git.example.com/tools/*'
```

Every user sees the workers, the coordinators, the budget and how much of it is in use. A backup holds every queue, so it needs the right to read them all.
Metrics that name a queue need a token.

### Metrics of queues

The latency, the backlog, the final changes and the four conditions above are those of the queue `default`. The other series cover all queues, as these do:

| Metric, after `mergeq_` | Meaning |
| --- | --- |
| `queues`, `cluster_pending_changes`, `cluster_land_latency_seconds` | The number of queues, their backlog and their latency |
| `other_queues{condition}` | The queues besides `default` that are `stalled`, `paused`, `unconfirmed`, `mainline_broken`, `remote_failing`, in an `outage`, or have a `problem` |

`/metrics` names no queue. For single queues, scrape `/v1/queue-metrics` with a user's bearer token. It covers the 250 busiest queues that the user may read, and `?queue=NAME` selects one or a pattern.

| Metric, after `mergeq_queue_` | Meaning |
| --- | --- |
| `pending_changes{queue}`, `oldest_pending_age_seconds{queue}`, `slots{queue}` | The backlog, and the slots that its builds hold |
| `final_changes_total{queue,state}` | Landed, failed and cancelled changes |
| `condition{queue,condition}` | 1 while a condition other than `stalled` holds, and otherwise absent |
