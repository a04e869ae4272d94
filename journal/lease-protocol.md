# Leases and at-most-once starts

Each problem below was found by reasoning about interleavings, and has a test in `WorkerTest`, `DataDirectoryTest` or
`LeaseProtocolTest`. [The review](lease-protocol-review.md) later changed several of these decisions.

## A late dispatch after the build's report has committed
Remembering every build id is unbounded. Refusing ids below the highest started one drops reordered dispatches. Forgetting an
id when its report is acknowledged lets a delayed `StartBuild` run it again. Chosen: each grant carries an upper bound and the
charged builds up to it, and the worker merges grants into a set of released ids that only grows (`ReleasedBuildSet`). The
same list acknowledges reports, so no acknowledgement message exists.

## A late `OpenSession` after the session was closed
The state machine keeps no closed sessions, so the session reopens. A worker that never got a grant could then get one, and
start a build that the expiry had released. Replicated tombstones would need their own expiry. Chosen: a worker abandons a
session whose first grant arrives a whole lease after its creation. A reopened session costs time only: its builds are never
started, and it is closed by its worker or expires.

## Silence while the leader is paused or has no quorum
Elapsed time would make a resumed leader suspect every worker. Chosen: count 250 ms ticks, each only after a quorum has
confirmed the leader. This clock is never faster than real time, which is the safe direction for expiry.

## Restart of every process
Dead sessions would hold the whole budget for 65 s. A worker therefore stores its session id, and its successor closes that
session. The directory lock proves that the predecessor has exited. The file names the worker and the directory's inode, so
that a copy does not close the original's session; a cloned machine image with the same worker name defeats this. With all
7 processes killed during a replay, the slowest acknowledgement took 6.1 s. 836 builds were lost against a budget of 800:
the slots of the first closed session can be funded on dead sessions that are still open.

## Details that the manual omits (release 0.4)

A build whose dependencies have more than 8 MiB of payloads waits until enough of them have landed. The payload of a git change is
only its branch name and a few commit ids.
