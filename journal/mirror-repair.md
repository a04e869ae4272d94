# Repairing a damaged mirror

## Problem

Git syncs packs and their indexes, but neither loose objects nor refs, and a node writes both all the time. I wrote the tests
first: 12 kinds of damage (`MirrorDamage`), each with and without a restart. On commit c6d56b6, 22 of the 24 landing cases and
all 5 worker cases failed. Most waited for ever; with a zeroed `config` the node did not start.

I had expected damage to cost only time. Two cases give wrong answers:

- With the root tree of a change missing, `git merge-tree` 2.39.5 prints `error: Could not read`, merges it as an empty tree and
  exits with status 0. The result deleted every file that the mainline had not touched since the base. Git 2.56 exits with
  128. A connectivity check hid this before landings and builds, but does not cover a commit that the mainline reaches.
- A checked-out file whose size and times survive without its content still matches the index. Git does not rewrite it, and the
  build of a good change failed.

## Options

| Option | Result |
| --- | --- |
| `core.fsync=all`, and syncing our own commits | Not built: about five syncs per landed change, and it repairs nothing |
| Delete the mirror when the boot id changes | Not built: every reboot would clone again, and a disk can lose writes without a reboot |
| `git fsck` at every start | 0.85 s for one commit of 200,000 files, but it reads the whole history. It also fails on malformed old commits, which a new clone would contain too |
| Clone again on any damage | Simple, but nearly every power loss leaves damage, so a whole farm would clone at once |
| Scan the unsynced files at start; run `git fsck` only after an error | Chosen |

The scan hashes the loose objects, compares each pack's last 20 bytes with its index, and resolves the refs. Deleting bad objects
is not enough, because git never fetches what a ref reaches. Without any ref it fetches everything. So the mainline ref goes back
to a reflog entry at least 10 minutes before the last, or to the clone. If even that has holes, the next error starts
`git fsck`, which empties the mirror.

Safety does not depend on the repair: a command on the mirror that prints `error:` or `fatal:` throws, whatever its exit status.
Checkouts are written again by each new process, which reads no more bytes than verifying them would.

## Wrong first versions

- A zeroed pack and its zeroed index have equal checksums. A test found this.
- `git fsck` ran under the lock that excludes fetches. A false report, such as a damaged local remote, would have stopped landing
  for as long as it ran. It now runs in the background, on a list of commits that is taken before it starts.
- The pattern for damage would have matched a missing branch with `corrupt` in its name.
- A truncated commit graph was never repaired while the node ran: each command printed an error, and the check found nothing.
  A test found this when clones began to write a graph. The scan now verifies the graph's checksum.

## Not covered

Damage inside an old pack is found only when one of mergeq's commands reads it. A build command that reads such history itself
can fail on that worker. The tests edit files; they cut no power.
