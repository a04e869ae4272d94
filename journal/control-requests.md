# Delayed control requests

The client retries on another coordinator after 0.8 s. A paused coordinator can later deliver the first copy, so
`pause`, `resume` could end paused. This came from reading the client, not from an observed failure. Only the last
option was built.

| Option | Problem |
| --- | --- |
| Remember request ids | A request that never took effect has an unknown id, and still undoes a later one |
| Client timestamps | Depends on the clocks of operators' machines |
| Compare-and-swap on one version | Draining 50 workers in parallel conflicts, and a successful request's retry looks stale |
| One version, and the last 2,000 requests in the replicated state | None of these: a retry is found among them, and only the same setting conflicts |

The version is optional in the HTTP API so that one `curl` call works in an incident. Such a call is not protected
against its own late delivery.

## Exact rules and limits in release 0.6

### Controls

| Command | Effect |
| --- | --- |
| `mergeq pause [--reason TEXT]` | Nothing lands. A running push is abandoned, unless the remote completes it first; until then, `mergeq status` counts its changes as landing. Submissions and builds continue, and changes can still fail. With `--allow-urgent`, urgent changes still land |

### Retries

A delayed request must not undo a later one. So if you call the routes yourself, read `control_version` from `GET /v1/queue`, and send it as a query
parameter with every attempt. Only a full pause and a drain work without it.

A repeated request has no effect, and succeeds while its setting still holds. The answer is `stale_control` if another request has changed the same setting since that version,
if over 2,000 requests were applied, or after a recovery or restore.
