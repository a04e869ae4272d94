# Builds in CI jobs, and live logs

No CI system examined starts a job idempotently, and Buildbot reruns a job beside its surviving process. So the CI system cannot be
trusted with the budget or with starting a build once. The options were compared by reasoning, and only the last was built.

| Option | Problem |
| --- | --- |
| Launch workers in proportion to demand | The planner sees only existing slots, so demand is unknown, and each step of growth waits in the CI queue |
| One proxy worker that gives sub-leases to jobs | It needs a listening port and a certificate, and its restart loses every build |
| One session for all jobs, from which a claim moves the build | A build's session would change, which every check of the history assumes it does not |
| One unclaimed single-slot session for each possible job | Chosen. It adds one command, `ClaimSession`, and everything after the claim is the existing worker protocol |

Keeping only a few spare sessions open would have shown the planner less capacity than exists, so it would preempt builds while
the budget is free. All are open, and the worker list omits the unclaimed ones. The ledger already breaks ties by session id, so an
id that starts with `~` and the time makes builds prefer workers, then launched jobs, without a new rule.

The first draft released a build that exceeded the start timeout directly. That breaks the budget if a job claims the session
between the leader's read and its command. The leader now preempts the build, and releases only builds that it has seen both
cancelling and unclaimed. For the same reason, it claims a surplus session itself before closing it.

A ticket alone was meant to be the job's credential. But Buildbot, Jenkins and GitHub show job parameters to every reader, who could
claim first. A claim also needs a token that only the CI machines have.

## Live logs

Pushing every running log to the coordinators would hold up to 8 GiB on each at a budget of 8,000, for logs that nobody reads.
Instead a worker keeps an idle stream for each build to every coordinator, and answers reads from its own bounded file. A new message
on the session stream would have reached only one coordinator, and would have queued a megabyte ahead of lease renewals.
