# Force-pushes across branches

## Problem

A secret landed on `main`, and a force-push removed it. A branch that still had the commit was refused by the default queue, but landed on
`release/1` with the secret, because each queue read only its own records of force-pushes.

## Options

| Option | Result |
| --- | --- |
| Every queue reads the records of all branches | Not built. The prefix `refs/mergeq/branches/` also holds every pin, and resetting a release branch to an earlier commit would refuse commits that belong on `main` |
| Every queue reads the records of the default branch | Chosen. Other branches are cut from it. It costs one listing per submission, and only after a force-push or a restore |
| Every submission fetches the default branch | Not built. It adds a round trip to each submission of a release queue |

An idle queue records a force-push up to two minutes late. So a submission that has commits of the default queue's recorded tip, which its own
mainline lacks, also fetches the default branch and compares. A usual backport has no such commit.

## Limits

Release 0.6 had these, which are [fixed](bugs/force-push-binds-only-own-queue.md):

- A force-push of another branch counted only for that branch's queue.
- Until the record existed, the check missed the original commits of a removed squashed change.
- A change that was already pending in another queue was not checked again.
