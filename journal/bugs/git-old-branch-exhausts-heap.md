# One old branch exhausted the heap of each coordinator

Found by a model, as tester. A one-line branch had left the mainline 400,000 commits ago. Its submission ended two of three coordinators with `OutOfMemoryError`.

**Cause.** `CommitGraph` read every message since the fork point with one command, and kept them all. Up to 16 submissions and the lander could do that at once.

**Fix.** `CommitReader` reads pages of at most 8 MiB, also for the mainline's change ids and the record of a force-push, and a graph keeps only the trailers. `GraphBudget` lets the graphs of more than 10,000 commits share
500,000 commits, so they wait for one another. A branch that needs more is refused, with the advice to rebase. The lander's limit is 600,000; a force-push that rewrites more holds the pending changes.

| Option | Result |
| --- | --- |
| Only a limit | Not built. With the messages in memory and 16 submissions, it would refuse branches that are a few days old at 1,200 changes an hour |
| Omit the mainline commits that precede the first landing of the branch | Not built. Merge bases, a host's squashes and the landings of release 0.4 each need other commits |

**Cost.** One more git process per submission and per push. An old branch may wait for another.

**Test.** `CommitGraphTest`.
