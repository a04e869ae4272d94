# Landing only what an approved diff showed

## The problem

mergeq compared an approval's commit with the head, but an approval covers the commits that its *base* lacked. A child that was approved against its parent's branch
landed the parent's rejected commits once the parent was deleted or force-pushed, or the child was retargeted. Neither host records the base's tip at a review.

## Options

The observations are from Gitea 1.25.5. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Count only approvals against the default branch | Sound, but every child would be approved after its parent has landed, so no stack is built speculatively |
| Record the base's tip when the review's webhook arrives | Webhooks are lost and late, and unlabelled pull requests are not polled |
| Use the commits that Gitea lists in the child's `pull_push` events | Gitea deletes these events when the base changes. They also predate a later push of the same commits to the parent |
| Use Gitea's `merge_base` | It is recomputed after each push to the base |
| Read the branch's history from the activity feed | Gitea has no filter by branch, so the cost grows with all activity since the approval |
| Prove that the base's tip was an ancestor of a queued or landed commit | Chosen. The parent's timeline shows whether it was open at the approval and only fast-forwarded since. It costs one read of the parent for each stacked approval |

The change stores the verified approvers and the start of its own push history, so a new leader needs no further read.

## What the hosts forced

- Gitea's timestamps have whole seconds, and scripts open, push and approve within one. Its event ids are ordered across issues, so they serve as the clock. GitHub has only
  timestamps, and a tie counts against the approval.
- Gitea deletes a pull request's push events when its base changes. In a stack of three, that would void the top's approval whenever the bottom lands first. mergeq reads the
  history before it retargets, and keeps it in memory until the pull request is queued. After a failover in between, a new approval is needed.
- No host records pushes to the branch of a merged pull request. An approval against that branch can never be verified, so mergeq retargets all children when the parent
  lands. The merge button does that only when it deletes the branch.
- Gitea records a push a moment after it has moved the head. The first version trusted the timeline at once. A test that force-pushed and labelled within that moment had its parent
  withdrawn when the event appeared, and in one run the child never showed that its approval was void. An approval now counts only while the parent's latest recorded push ends at its head.

## Two pushes without a record

If the host loses or delays *both* the push of a commit B to the parent and the force-push that drops it, the parent's record looks untouched. A child with B and C, approved
in between, landed B although its diff showed only C. Afterwards, everything that the API returns equals the history without those two pushes, so no check can tell them apart.

| Option | Assessment |
| --- | --- |
| Require the child's `pull_push` events to list each commit | It misses a B that was pushed to the child first, and a force-push lists no commits |
| Take the base's tip from the review's webhook | A lost webhook would void an approval, and the evidence would have to be replicated for unlabelled pull requests |
| Wait until the host has processed its pushes | No request shows that, and it does not cover a loss |
| Count no approval against another branch | Complete, but no stack is ever built speculatively |
| Count it only if the child lands no commit besides its head | Chosen, for both hosts. git lists the commits at submission, and the check before landing applies the rule |

A range that ends at the head either holds the head or is empty. With one commit, the reviewer therefore saw that commit (though not [all of its edits](bugs/pulls-squash-lands-unshown-revert.md)), or approved a diff with no changes whose review names that very commit.
The latter needs the head itself to be pushed to the parent and dropped, both without a record. It cannot be told from an ordinary stack, so only the fourth option would exclude it.

The cost is that a child with several commits needs an approval after its parent has landed. Its first attempt is accepted and withdrawn at once, because only a submission lists the commits.
Most members of the random stacks below have two commits, so that test now exercises the parent's history less often. Its figures predate this rule.

## The differential test

`GiteaRulesIT` applies 14 random actions to each stack of three, and compares the mainline with the diffs that it approved. `-Dmergeq.stacks.firstSeed` and
`-Dmergeq.stacks.seedCount` select the seeds.

The first version passed even with the old rule planted, which counts every approval of the head: 22 commits landed on seeds 1 to 12, all approved. Purely random actions seldom left
an approved head whose base then changed. Each stack now ends with further approvals, a possible force-push of the bottom, and a change of every base to `main`.

| Code | Seeds | Commits landed | Outside an approved diff |
| --- | --- | --- | --- |
| The old rule, planted | 1 to 12 | 41 | 4, in seeds 2 and 8 |
| The new rule | 1 to 24 | 52 | 0 |

## Other rules

- **Who may queue on Gitea.** `assignees` includes teams that can only read, and `collaborators/USER/permission` said `read` for a member of a team that writes code by a
  unit permission. A repository administrator gets 404 for a team's members. mergeq therefore uses `assignees` if no reading team exists. Otherwise it uses the reported permission,
  or the fact that a reader can add a label only while creating a pull request. It needs team membership only if some team may label but not write code.
- **Required workflows and team reviews on GitHub** stop the queue instead of being evaluated. A workflow rule names a repository id that the App may be unable to resolve, and no real
  GitHub was available to confirm how such runs appear. A wrong guess would land unreviewed code.
- **Deleting the branch.** Gitea ignores `delete_branch_after_merge` in a manual merge, so mergeq deletes the branch itself. The button keeps a branch that another open pull request uses, and
  no request filters by head. An index follows `pulls?sort=recentupdate`, at about one request for each deletion.
- **A pattern rule.** A new rule for `main` got a lower precedence than `{main,release/*}` and had no effect. It needs an explicit priority, and 0 means "last".

## The approval of an empty diff

The webhook of a review has the base's real tip, even if no push was recorded. It cannot be required, but it can count against an approval: if that tip is the head, mergeq
dismisses the review, so Gitea stores the evidence. `GiteaHostIT` makes both pushes with the `post-receive` hook disabled.

The case remains if that webhook is lost too, if the base was at a descendant of the head, and on GitHub. With a lost webhook, mergeq's inputs equal those of an ordinary
stack, so only refusing every approval against another branch would exclude it.

## Two races that made tests flaky

- The completion of a parent and the admission of its child can both retarget the child. Of 20 concurrent requests, Gitea answered 19 with status 409, on which mergeq removed
  the label. It now reads the base again. This explains a timeout of `GiteaHostIT`, although that run's files were gone.
- The default branch's name was cached for 2 s, so a pull request that was read just after a rename was withdrawn. Its own response now invalidates the cache.

## Exact rules and limits in release 0.6

### Updating the branch

An approval still counts after "Update branch", a merge of the base branch or a rebase, if the diff is the same and the repository's rules keep it. On GitHub, they must neither dismiss stale approvals
nor require an approval of the last push. Any further edit needs a new approval, including the resolution of a conflict and an edit that a later commit undoes. So does an update of a pull request that was approved against another branch.

### Stacked pull requests

A reviewer of the child saw only its diff against the parent. If that diff may have omitted commits that would now land, the status asks for a new approval. That happens if:

- the child adds more than one commit to its parent. Squash it before the review, or have it approved after the parent has landed;
- the parent does not land, or you reopened the child, or changed its base before it was queued;
- the parent was force-pushed or reopened after the approval, or was not open at that time;
- another branch may have taken the name of the parent's branch, which on Gitea includes a parent that somebody merged before the child was queued; or
- on Gitea, the diff was empty, or the parent's base changed after the approval and before both were queued.

### Pull requests that share commits

A pull request that contains the commits of a queued one is built on top of it, and is queued again by itself if that one does not land.
One that is entirely contained in a queued one waits, and shows as merged when that one lands with its edits. The queue lists its change as `empty_diff`.
Two pull requests with the same head commit show the same status, because a status belongs to a commit. It is that of a queued one, or else the latest.
In a repository with several queues a verdict therefore names its branch, as in `Failed for release/1`.

An approval counts only if its diff showed everything that would land. The host's diff starts where the branch left its base, so it hides an edit that undoes an inherited
commit, such as one of a queued or squashed pull request. The status then names the files. Rebase onto the base branch, and request a new approval. Any edit of an inherited commit's lines has this effect if:

- it was approved against the queue's branch while that commit was queued, or after it was squashed;
- that commit was pushed directly after the approval, or at most 30 s before it. A new approval then suffices; or
- on GitHub, that commit is not the first of its parent, and the parent had no review of it before the child's approval. Have the parent reviewed first, and the child again.
