# "Update branch" cost an approval that the host keeps

A model found it as a tester, on Gitea 1.25.5. Approvals were matched by commit id.

| Option | Result |
| --- | --- |
| Follow the host, which keeps any approval by default | An edit after the review would land unreviewed |
| Trust Gitea's `stale` | It lags a push, and GitHub has no such field |
| Compare patch ids | They ignore whitespace and the position of a hunk, and change with its context |
| Apply the approved diff to the new base, and compare trees | Chosen |

**Fix.** For each merge base that the approved commit has had since the review, a three-way merge onto the head's own merge base must be clean and give the head's tree. The approval then counts for the head,
and passes the [usual check](../approved-diffs.md) of unshown edits too. This runs only if the pull request does not qualify without it.

The host's rules must keep it as well. On Gitea, a rule that dismisses or ignores stale approvals excludes those marked `stale`. On GitHub, dismissing stale reviews or requiring the last push's approval excludes all,
because no field says whether GitHub has evaluated the latest push.

The first version compared only the head. A tester then landed, in the history of a merge commit, a key and its revert, and another pull request's commit through `git merge -s ours`.
Each new ancestor must now repeat the approved diff, or that of the approved commit with the same author time. Comparing it with every approved commit would take quadratic time.

**Limits.** Only trees are compared, so messages may differ. A rebase that reorders commits needs a new approval. An approval against a parent's branch is not kept, nor one of a commit that the remote has pruned.

**Tests.** The methods of `ApprovedDiffTest` that call `hasSameDiff`, `ReconcilerTest.approvalOfAnEarlierCommitCountsOnlyForTheSameDiffAndIfTheRulesKeepIt` and `keptApprovalCoversNoEditThatTheDiffOmits`,
and `GitHubClientIT.approvalSurvivesAPushUnlessARuleEndsIt`.

**Cost.** One fetch and one merge for each outdated approval, whenever the mainline has moved between two reads. A labelled pull request with such an approval is also reread on a timer.
