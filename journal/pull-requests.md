# Taking pull requests from a code host

## The problem

On Gitea, `submit --ref refs/pull/N/head` landed closed, rejected and release-branch pull requests, and left landed ones open. The
queue's pushes skip the host's rules, and neither Gitea nor GitHub repeats a lost webhook.

## Decisions

The rejected options in this table were reasoned about, not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What drives the queue? | A reconciler that compares the current pull request with the queue. Webhooks only schedule a read | A handler per event needs ordering and redelivery, which neither host gives |
| Where is its state? | In the change: the id `pr-N-ATTEMPT`, and the id of the label event in the payload | A replicated table needs new commands. Without the event id, a new leader cannot tell a failed attempt's label from a retry |
| What makes it safe? | Reading each pull request again before the intent | Trusting webhooks lands a withdrawn approval after one loss. The cost is that nothing lands while the API is down |
| Default commit | A merge commit | GitHub cannot show a pushed squash as merged |
| GitHub reads | GraphQL, 25 pull requests a query, every 3 s | REST allows 4 requests per pull request at peak, which one read uses up |
| Gitea account | A repository administrator | A writer was built first. It cannot see the allowlist for approvals or the rule for review requests |

## What failed

- Webhooks were filtered by the labels in their payload. After `PUT /labels`, Gitea lists the old labels, so nothing was queued until the next
  poll. A test with a poll interval of an hour found it.
- A batch of GitHub submissions fetched at once. In `GitHubIT`, the test server refused 28 git reads for exceeding 15 a second. With 2 submissions
  a second it refused 3, and with 1 a second it refused 0, 0 and 1 in three runs. Workers and coordinators fetched independently,
  and nothing bounded their sum. A run of 651 pull requests had 45 refusals, and no verdict was affected. See "Git reads" below.
- The client allowed 72 writes in any minute. In that run, 12 writes were refused for exceeding 80, at about the time of a leader kill: a new leader
  starts with an empty window. The window is now 6 writes in 5 s. Only `GitHubIT` has been run since.
- Opening 19 pull requests at once made one of the test's own requests to Gitea time out, probably on SQLite's write lock. The fixture now opens them one at a time.

## Git reads

Each node now has a share of GitHub's 15 reads a second. Only the chosen option was built.

| Option | Assessment |
| --- | --- |
| Space the starts of git processes | On a busy machine, processes that start apart can reach the server together |
| Hold a permit until one second after the process ends | Chosen. It bounds arrivals whatever the scheduling, but a slow fetch lowers the rate |
| Permits from the leader | It would also bound more than 7 workers, and CI jobs, but needs a new message and a round trip for each fetch |

## A pull request that cannot be read

The check before landing read all landable pull requests together, so one failure blocked them all. On GitHub it also failed the reconciler's
batch of 25. A failed batch is now bisected if the repository itself can be read. The lander then skips the isolated pull request, because each retry
could take the 20 s timeout, and the reconciler retries it with backoff. Isolation stops at 16 pull requests, since each retry costs a GraphQL point.

## Delays

All runs shared 32 cores with other work. At a mean load of 75, without faults, label to queued took 1.3 s at p50 and 7.4 s at p99, and passed build to shown
as merged 3.7 s and 25.5 s. The goals for p99 are 3 s and 10 s. In a later run Gitea's own log showed pushes of 0.7 s at p50 and up to 11.6 s, and reads of one pull
request of 50 ms and up to 5 s, so the machine's load probably explains the tails. After the first run, the test Gitea got an in-memory webhook queue, on the guess that its default
queue is polled slowly while idle. That gain has not been measured.

Reading the code then showed three waits of mergeq's own. The requests for one pull request ran in sequence, the check before landing read pull requests
one at a time, and the status was written before the merge. These now overlap or are reordered, and 8 threads read instead of 4. Each row is one run of
`--fault-interval-s 0 --scenarios 150`. The loads differ too much to attribute a gain to the changes, together or alone.

| Code | Load on 32 cores | Label to queued, p50 and p99 | Passed build to shown as merged, p50 and p99 |
| --- | --- | --- | --- |
| Before | About 125 | 4.5 s, 10.0 s | 26.3 s, 42.8 s |
| After | Mean 57, peak about 100 | 0.5 s, 2.7 s | 2.8 s, 14.4 s |
| After | Mean 56, peak 99 | 0.7 s, 3.6 s | 2.9 s, 16.7 s |

In a 25 s sample of processes at a load of 50, the leader's 7 pushes took 0.75 s on average, its fetches 0.04 s and its ref listings 0.02 s. Removing one of a
landing's three git reads would therefore gain little. The cause of the tail was not isolated, and no run on a quiet machine exists.

Release 0.4 had a p99 of 6.3 s in one early run, and of 10.9, 13.3 and 23.5 s in three later ones on a busier machine. Gitea's request log of the last shows pushes of 0.8 s
at p50 and up to 6.8 s. The engineers' pushes took as long, and every kind of write had a tail of seconds, so the tail is in Gitea. Whether the more frequent statuses
(3 per landed pull request) lengthen it was not isolated.
