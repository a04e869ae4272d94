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
