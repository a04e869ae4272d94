# A leader with a stale `ci` section

Each coordinator derived the job `ci` from its own configuration. A leader whose file lacked the section replaced the required jobs, and changes then landed without the checks.

| Option | Result |
| --- | --- |
| Only an explicit `ci: none` removes checks | Rejected: an old list, or an old `none`, would still drop a check that was added later |
| `connect` sends the checks to the cluster | Rejected as the only mechanism: `connect` also works while the cluster is down |
| A revision in the configuration, recorded in the log with the checks | Chosen |

Only a higher revision removes a check. The revision is outside the section, so that it survives `--no-ci` and `disconnect`. It is at least the time in seconds, because counters in separate copies of a directory would diverge.
A leader compares with the latest record of all queues of the repository, since a new or idle queue has an older one. Equal checks are accepted at any revision.

On several machines, `connect` only edits directories that the operator copies later, so changes landed without an added check until then. It now records added checks first, and the old leader is stale at once.
If the cluster does not answer, it refuses, except for stopped coordinators with loopback addresses, which can only start from the edited directories. A warning instead of the refusal would leave a running cluster behind a broken link landing without the check.
`JobFileTest` covers the comparison, and `TeamCiOperationsIT` the commands.

The first version addressed the record to the queue of a branch, and skipped it if the repository had only patterns without a match. A pattern's queue now takes it, and its later branches read it from there.
