# `mergeq ci release` did not find the runs of a further queue

The audit's scenario `queues-rollback` restored Gitea, which lost the statuses of seven runs in two further queues. The driver released them by id, as the
manual says, and got `b16 holds no slot on the team's CI`. The runs kept seven of eight slots.

The command searched only the queue `default` unless it got `--queue`, although ids are unique in the cluster. It now searches all queues. `--unreported` still applies to
the selected ones, because it is safe only for a CI that the operator has inspected. The problem's hint names `mergeq ci runs --all-queues`.
`TeamCiOperationsIT` releases a run of a second queue.
