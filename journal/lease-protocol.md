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

## Exact rules and limits in release 0.6

### Dispatch

The command `FundBuild` charges a slot and fixes the build id and the worker's session. The coordinator that holds that session's
stream then sends `StartBuild`. A slot is released only by a committed report, or by the committed closing of its session.

The run of each required job has its own build id, and is dispatched in the same way. The lander records the tip's jobs before it opens an intent, and lands an edit of them alone.

Any message may be lost, delayed or repeated. Every 500 ms the worker therefore sends a heartbeat with its builds and its uncommitted
reports. The answer lists the builds that should run, and repeats any missing `StartBuild`. The worker never starts a build whose slot
has been released.

### Leases

A worker runs builds only under a lease, which it counts from when it *sent* the heartbeat. The leader grants the lease after
a quorum has confirmed that it still leads, and counts from then. The worker's lease therefore always ends first.

| Time without a renewal | What happens by default |
| --- | --- |
| 2 s | The worker moves to the next coordinator |
| 10 s (`suspicion_timeout`) | Its builds become cancelling and stay charged. Their paths may be funded elsewhere |
| 54 s (90% of `lease_duration`) | The worker aborts its builds and opens a new session |
| 65 s (`lease_duration` + `lease_margin`) | The leader closes the session and releases its slots |

The leader counts only time during which a quorum confirms it, so an election or a 30 s loss of quorum loses no build. A session
keeps the `lease_duration` with which it was opened, so you can change that setting one coordinator at a time.
A new leader logs the silence that it measures, so repeated restarts do not start these times again.
