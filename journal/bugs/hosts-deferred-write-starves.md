# A failed pull request kept its label for minutes on GitHub

A model found it with `benchmarks/run pull-requests --github`: while a backlog exhausted the limit on writes, a failed pull request kept its label for over 340 s.

**Cause.** A write without a permit failed at once, and was repeated after the next read. All pull requests of a batch then competed for six permits.
A status is written first, but a comment, a closing or a deletion follows another request, so those lost to the statuses of other pull requests.
Permits were also used only right after a batch, which wasted some of the limit.

**Fix.** `WriteLimit` grants permits in the order in which pull requests began to write. Twelve writes can wait, each for 10 s. The others are deferred and keep their priority.
After the wait, the removal of a label and the deletion of a branch read their conditions again.

**Rejected.** An unbounded wait would occupy every thread and act on old reads. A reservation without a wait would leave permits unused until the next batch.

**Tests.** `WriteLimitTest`, `GitHubClientIT.labelThatWasAddedAgainSinceItWasReadIsKept`, `GitHubClientIT.branchIsKeptIfAChildWasOpenedSinceItWasRead`.

**Cost.** One more GraphQL query for each removed label and each deleted branch.
