# Shadow mode attributed a direct push to an updated pull request

A model found it as a tester, on Gitea 1.25.5.

**Cause.** If a fast-forward closely follows "Update branch", Gitea lists the direct push among the pull request's commits, or lists none. `MergeHistory` then knew former tips only if they were merges of pull requests.
An update by rebase had the same effect without any merge commit.

| Evidence for the former tip | Result |
| --- | --- |
| The tips that polls saw | Used, but a poll every 10 s misses most |
| The pull request's push events | Not built. After a rebase they name only the two heads |
| The subject "Merge branch 'main' into" | Not built. Authors can write anything |
| Gitea's activity feed, which has the old and new tip of each push | Chosen |

**Fix.** A pull request's commits never extend past a tip that was polled or recorded. If neither exists and the list does not decide, the merge is `not_judged`.
The feed omits users with private activity, and only its latest 20 pages are searched. There, a stale list after a rebase cannot be told from a correct one, and still counts.

The first version still missed one round in eight. Gitea recorded the merge between the two lookups of one poll, so the path ignored the pull request and the grouping did not. Each poll now asks once per commit.

**Tests.** `mergeThatTheHostRecordsDuringAPollWaitsForTheNextPoll`, three `MergeHistoryTest` methods named `*InexactList*`, and `GiteaClientIT.mergeNamesTheTipFromWhichItMovedTheBranch`.

**Cost.** One request for a rebase or fast-forward of several commits, and a wait of up to 10 s for the feed.
