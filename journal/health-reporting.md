# Saying what is really wrong

## The problem

In a trial with 32 real commits, a stopped CI system, a revoked worker token and a failing code host all looked like a healthy queue. A valid
change read "It will probably fail" during an outage, statuses were a minute stale, and 20 commits affected every target through a README or changelog.

## Options

Only the chosen options were built. The figures in this table are computed, not measured.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where do problems live? | In each coordinator's memory, read by its peers once a second | In the log, they would need a rules version and a snapshot field, and a crashed coordinator's problem would never end. On the leader alone, they would miss tokens that a follower refuses |
| When is a failure "probable"? | After a check of the mainline has passed on its targets | Suppressing the warning only in a declared outage leaves it wrong until the first check fails, which can take a whole build |
| How does a status stay fresh? | The leader classifies the waits every 2 s, and writes when the cause changes: 1 request | Reconciling costs 5 requests an update. Counts of builds and dependencies in the text would need a write for every verdict of a dependency |
| What bounds those writes? | From the fifth write on, one text covers building and waiting | A growing delay shows a false text meanwhile |
| How do the urgency label and `mergeq urgent` combine? | Each label event is applied once, and the control record says which were | Mirroring in both directions cannot tell from two states which one changed |
| Which log lines does a comment quote? | Error lines, but only their locations in a public repository | Always quoting would publish logs that sign-in restricts to writers |
| What does an ignored path affect? | A target of its own, without dependents | With no target, two independent changes that conflict in a changelog would break the merge in every build that includes both |
| Statistics of a long period? | An even sample of 5,000 changes and 1,024 blocks of events | Reading everything is unbounded. Stored aggregates need a new format, and would not cover existing history |

## Requests

`benchmarks/run pull-requests --no-buildbot --queued N` before and after the change to statuses, one run each, side by side on a busy machine. These runs are short, so polls and a
failover weigh more per pull request than at full load.

| Landed, and duration | API requests before | After |
| --- | --- | --- |
| 96 in 6 minutes | 2,400 | 2,415 |
| 77 in 18 minutes | 2,381 | 2,390 |
| An hour's rate while idle, from 100 s and from 300 s | 2,051 and 1,175 | 2,231 and 1,440 |

## What remains

- A CI system that accepts jobs but starts none is reported only after `start_timeout`. The estimate is withdrawn after 30 s.
- Changes that edit the same ignored file still depend on each other.
