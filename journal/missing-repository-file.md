# A coordinator without a further repository's file

## Problem

The connection of a further repository to its code host holds secrets, so it is in each coordinator's `repositories/NAME.yaml`, and a repository
without a file is a plain git remote. A leader that lacked the file could not tell this from a disconnection. It cancelled the queued pull requests,
accepted branches without a review, and used `refs/mergeq/fence` beside the other coordinators' `refs/heads/mergeq/fence`.

## Options

| Option | Result |
| --- | --- |
| Never cancel a further repository's pull requests | Not built. The leader would still accept and land branches, under another fence |
| Infer the connection from pending pull requests | Not built. An idle queue has none |
| Infer it from the fence branch on the remote | Not built. It needs the credentials that the missing file holds, and the branch outlasts a disconnection |
| Record it in the queue's replicated settings | Chosen |

`QueueSettings.usesCodeHost` is set by `queue add`, or by the first leader that has the connection. No update resets it. `disconnect --repository` removes the
queues, and so the record. A coordinator without the connection does not open the repository, which is reported and probed like an unreachable remote.

## Limit

Until a coordinator with the file has added the queue or led, the cluster does not know of the connection, and the queue takes branches.
