# The revert command

## Problem

The usual repair of a bad landing is its exact revert. By hand that takes a clone, the right commit, a branch, a submission and
`mergeq urgent`, during an incident. The request must be safe to retry on any coordinator.

## Design

The coordinator writes one commit, pushes it to a ref whose name depends only on the landed change, and submits that ref like any branch.
A new kind of change in `core` was the alternative. It would have needed its own rules for retries, pins, targets and landed content.

- **The commit's parent is the landing, not the tip.** Merging it is then the three-way merge of `git revert` at any later tip, and
  concurrent requests can share one commit. A commit on the tip would differ between attempts, and replace the pending change.
- **The client chooses the id**, as for a submission. With an id derived from the landed change, a second attempt after a cancellation needs
  a counter, and then a delayed retry would queue a cancelled revert again.
- **The ref stays** below `refs/mergeq/`, one for each reverted change. Deleting it would race with a concurrent request.
- **Only administrators revert.** The change is urgent. With a code host, mergeq is the pull request's author, so its requester could approve it.
  The pull request gets no label, so the host's rules decide as for any other.

## What is reverted

mergeq lands one commit for each change, also in a group, so that commit's diff against its first parent is the change. A direct push or the
host's merge button can land a change as several commits, or in one merge with others. Then the revert is the inverse of the change's own diff,
applied to the landed commit. Searching the ancestors for the start of the range was rejected: merging a branch onto its own first commit
also gives the landed tree, so a range of one commit would match.

## What failed

The first version recognized an earlier revert by an empty merge. In `RevertIT`, an unrelated file had the content of a file that the revert
had deleted. Git took it for a rename, and the second request reported a conflict. Git's merge is not idempotent, so the mainline's
"This reverts commit" lines now decide first, and a revert that is itself reverted does not count.

## Limits

The acceptance and the urgency are two commands. If the coordinator dies between them and the client does not retry, the revert is pending
but not urgent. A retry that arrives after `mergeq urgent --clear` makes it urgent again.
