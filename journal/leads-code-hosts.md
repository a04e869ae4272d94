# Leads on code hosts

Models that read the code suspected these faults. Nothing ran against the real GitHub: its cases ran on the test server, which follows GitHub's API descriptions.

## Real, and fixed

| Lead | Cause and fix | Test |
| --- | --- | --- |
| Any private App's check satisfies one that is pinned to another App | GraphQL hides the App, and mergeq relied on `isRequired`, which may compare only names. It now reads the App of the check's suite through REST, once for each suite with a required name. A private App's commit status has no suite, and still relies on `isRequired` | `GitHubClientIT.checkOfAPrivateAppCountsOnlyIfItIsTheRequiredOne` |
| A classic pattern covers the fence | `connect` read only the default branch's protection. It now names the pattern | `GitHubClientIT.connectNamesAClassicPatternThatRestrictsTheFence` |
| Shadow mode needs `merge_commit_sha` | Version 2026-03-10 of GitHub's API removes it. Without it, mergeq asks GraphQL. Pinning the old version would stop every request once that is retired | `GitHubClientIT` |
| A queued child's base becomes protected | Only the admission checked it, so the child landed on the default branch. It is now withdrawn | `ReconcilerTest.childIsWithdrawnIfItsBaseBecomesProtected` |
| `?` and `[...]` in Gitea's check patterns miss characters outside ASCII | The names were encoded as file names for Java's glob matcher, so a failed check could go unmatched. Patterns are now translated to regular expressions | `GiteaRulesTest` |
| A wrong `[]` lifts a dependency, or hides a use of a branch | An empty array now counts only if it is repeated or has a total of 0. This costs a second request for each empty list on GitHub | `JsonClientTest`, and the fault `EMPTY_ARRAY` |
| `merge=union` hides a restored line from the check of an approved diff | See [the account](bugs/pulls-squash-lands-unshown-revert.md) | `ApprovedDiffTest.unionMergeDoesNotHideARestoredLine` |
| A fork's LFS objects are not copied after the repository is renamed | The copy used the configured name, and follows no redirect. It now uses the name in the pull request | See [the workers' part](bugs/pulls-lfs-after-rename.md) |
| A status that is updated between two pages is skipped on Gitea | The read now fails if an element is repeated, and is retried | `GiteaClientIT.statusThatMovesBetweenTwoPagesIsNotSkipped` |
| One `{}` in place of Gitea's message template | It was cached as an empty template, so landings had the subject `refs/pull/N/head`. It is now an error | `ClusterResponseFaultIT` |

## Already fixed with another bug

| Lead | Evidence |
| --- | --- |
| The read after a retargeting does not check the base | `ReconcilerTest.childWaitsIfItsRetargetingHadNoEffect` |
| A pull request waits forever if one of two owners approves | `ReconcilerTest.codeOwnerMustApproveTheLatestCommit` |
| A squashed pull request is closed without a comparison of its head | `GitHubHost.markMerged` compares it; see [the account](bugs/pulls-branch-deleted-with-new-commit.md) |
| A failed `connect` has locked the default branch | `SetupRequirement.evaluateAll` locks last |
| One spurious 404 drops a waiting pull request | [pulls-one-404-drops-pull-request](bugs/pulls-one-404-drops-pull-request.md) |
| A closed pull request overwrites the status of another with the same head | `AbstractCodeHostIT.pullRequestsThatShareACommitDoNotDecideEachOther` |
| `connect` and `disconnect` rewrite configuration files | They use [`ConfigEditor`](bugs/ops-rotate-token-moves-data-directory.md) |
| A request for a team from `CODEOWNERS` never blocks on Gitea | It does not block Gitea's button either, and the manual says so |

## No wrong result

| Lead | Outcome |
| --- | --- |
| Required jobs with pull requests | On Gitea, a pull request added two jobs. Of the next two, one failed in its job with the right comment, and the other landed |
| Shadow mode on GitHub | Against a mock, a squash, a rebase, a direct push, a breakage and its fix each got the right outcome, without a write |
| Repeated and reordered webhooks | `GiteaIT`, `GitHubIT` and the benchmark lose a third and repeat a third, with random delays. By reading, a late repetition of the webhook of an empty approval can dismiss that user's later approval of the same commit, which only withholds a landing |
| `writersOnly` omits approvals by Apps | Not decidable without the real GitHub. An omitted approval only withholds a landing |
| A retargeting costs a child its approvals on GitHub | Not decidable either. mergeq reads the reviews again after it, and the child then waits for a new approval |
| A requested reviewer whose approval was dismissed blocks a pull request on Gitea | By reading, yes. That is the rule for a code owner's stale approval, and the manual gives the remedies |
| A required check in the state `warning` blocks the queue, but not Gitea's button | A tester saw that on 1.25.5. Gitea 1.24 blocks it too, and go-gitea/gitea#37048 restores that and was backported, because Jenkins reports failed tests as `warning`. Accepting it would land those, so it still counts as failed |
| A status quotes a hook in a public repository | No. The headline ends before the remote's text, as `WaitStatusTest` shows |
| A stacked pull request that is not queued, and whose head is already on the mainline, is retargeted without end on Gitea | By reading, yes: Gitea answers status 500 for the new base. Not run, and not fixed |
