# Pins of a long queue

## Problem

Each pending change had its own ref below `refs/mergeq/changes/`. A push has no protocol version 2, so the server sends every ref to whoever
pushes: 113 bytes for each pending change, or 1 MB with 9,000. That slowed mergeq's own pushes and every engineer's.

## Options

| Option | Assessment |
| --- | --- |
| One ref, to which each submission adds a parent by compare-and-swap | Not built. Three coordinators would conflict on it, and removing a cancelled commit would rewrite the whole chain |
| One ref for each batch of concurrent submissions | Not built. Sequential submissions would still have one ref each |
| `receive.hideRefs` | Not built. It needs the server's configuration, and a hidden ref cannot be pushed |
| Submissions push their own pins as before, and the leader later replaces them | Chosen. The acknowledgement, the stored payload and the expiry of unused pins are unchanged, so changes of earlier releases need no migration |

A shared pin is a commit without files and with up to 256 parents. One with all 9,000 would be 430 kB, pushed again after every verdict.
Sharing starts at 128 own pins, so a short queue makes no further push.

## Why no commit is lost

- Only the pins of accepted changes are shared, and the leader reads the queue after it lists the refs. It therefore knows every change that a listed pin serves.
- A shared pin is never updated. One atomic push creates a new name and deletes the pins that it replaces. Two leaders can create duplicates, but cannot drop a commit.
- A commit that no listed pin reaches gets its own pin again in the same round, as before.
- Release 0.5 takes a change without its own pin for lost, and would never delete a shared pin. Sharing therefore waits for rules version 5.

## What else had to change

- Without protocol version 2, a server sends only the tips of refs, and a shared commit is none once its branch has moved. A fetch that is refused for that reason now fetches the shared pins.
- A hook may decline a commit with many parents. If it declines a replacement, the remaining changes get their own pins again and the old shared pin is deleted, because it may reach a secret.

## Result

During `benchmarks/run git-path --backlog 2000 --files 200 --round-trip-ms 0`, which was stopped at about 1,900 pending changes, a push downloaded 20.6 kB instead of
about 215 kB. The remote had 9 shared pins, and 168 own pins from the seconds since the leader's last round. By that arithmetic, 9,000 pending changes need 36 to 70
shared pins, and at most 26 kB at 12,000 submissions an hour. More than 35 submissions a second exceed 50 kB until the next round.

One run of `TMPDIR=/dev/shm benchmarks/run git-path --backlog 9000 --files 2000 --round-trip-ms 0` on 32 cores reached 9,000 pending changes after 228 s. A push downloaded 5,367 bytes 11 s later,
without the changes' own branches, against a goal of 50 kB. Every pending commit was reachable from a ref. The download during the submissions was not measured.

## Exact rules and limits in release 0.6

### Lost commits of pending changes

Each submission pushes one ref below `refs/mergeq/changes/`. Every push to the repository downloads all refs, so once 128 pending changes have their own, the leader replaces them by
refs named `shared-*`. Each is a commit without files whose parents are up to 256 submitted commits. The leader replaces it within about 10 s after one of those changes is final.
If a hook declines such commits, each change keeps its own ref.

Every 10 s the leader compares the refs below `refs/mergeq/changes/` with the pending changes, and a coordinator that has the commit pushes a missing ref again.
To remove a secret from the server, therefore also cancel the changes whose branches contain it.

If no coordinator has the commit, `mergeq status` shows the problem `commit_missing`. After about 40 s the change is held, so that it blocks no other. Push its branch again, and it returns to its position; or cancel it.
