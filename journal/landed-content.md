# Landing what was built and what the author meant

## Problem

Release 0.2.0 could land wrong content under default settings. The reference for each fix is git in an ordinary clone. The tests
in `LandedContentTest`, `CheckoutContentTest` and `MergeDifferentialTest` were also run on b2cd698, with their fixtures adapted:
14 of 14, 5 of 5 and 2 of 3 seeds failed there.

## A branch whose landed commits were reverted

Landed commits of a branch are merge bases, so that a stack needs no rebase. After a revert, that dropped the feature.

| Option | Result |
| --- | --- |
| Try git's plain merge first, and use the bases only after a conflict | Not built. If a child deletes a file that its parent added, the plain merge is clean and keeps the file |
| Look for "This reverts commit" | Not built. It misses partial and manual reverts |
| Decide at submission | Not built. The revert is often still pending then |
| At each merge, merge the landed commits again if a later commit made them apply again | Chosen |

A later edit of the same lines makes the landed commits conflict, and a revert makes them apply cleanly. So an edit keeps the
stack working, and a revert gives git's result. The first version searched from the stack's last landing. The differential test
found a revert between two landings of one stack, so the search now starts at the first.

My first reference in that test was wrong twice. `git merge --squash` applies a parent again even if it was pending at submission
and is reverted just before the child lands, which would silently undo an emergency revert; `git rebase` does not, and mergeq
follows that. And a cherry-pick of the last commit succeeds where the reverted commits conflict, which is the original bug.

## Paths outside the built targets

| Option | Result |
| --- | --- |
| Analyze targets again for every landed commit | Not built. With a target command it costs a query of the build graph per change |
| Send each change's paths to workers | Not built. A build request would grow with the size of all its dependencies |
| Store a digest of the paths, and analyze again only if it differs | Chosen. One `git diff-tree` per build or push |

A worker has no graph, so after a difference it builds everything. The leader analyzes the real commit, and requests new builds
only if a target is missing. A digest cannot see a dependency that an urgent change adds ahead of an earlier change, so the leader
checks that separately.

## Attributes

`git merge-tree` 2.39 ignored `.gitattributes` in a bare repository, and also in an index. It reads them from a working tree. So a
merge that merged file content runs again in a temporary directory that holds only the attribute files above those paths. Other
merges cost no further process.

## An empty parent

If a parent's content arrived by another route, it failed as `empty_diff` and took its children with it. Exempting them in the state
machine would have changed the meaning of a stack for the planner and the checkers. Instead an empty change is built like any
other, and lands as an empty commit if it has a child. The cost is one build for a duplicate.

## Commands of several lines

`set -e` alone still passes `cd lib && make` followed by another line when `cd` fails. Checking the status of every line would fail
the common `grep -q BAD file && exit 1`. So only lists without a condition command, and negated commands, get a further check.
`sh -n` decides whether a line ends at the top level.

## Old workers

The first version sent the new payload to workers. In a rolling upgrade, workers of 0.2.0 then lost every build. A build request
now carries both forms. An old worker does not restore reverted commits, so a pass must say that it did before they land.

## Dependencies that a move reorders

A build of C held A and then B. B became urgent, both landed, and C landed from that build although `merge=union` had put their
lines in the other order. The differential test found this on one of its two seeds once it moved and held changes.

| Option | Result |
| --- | --- |
| Compare the built and the landed tree before the push | Not built. Builds omit unrelated changes, so the trees differ outside the targets, and the rebuild would start late |
| Refute a build when a move reverses two changes that it includes | Chosen, from rules version 3 |

Holds needed no change: a hold refutes every build that includes the held change, and a release puts it behind all others.

## A parent that is reverted while its child is pending

The parent has no mainline commit at the child's submission. The payload now names the parent, and each merge finds its commit by
the trailer, also among the speculative commits of a build. The rule above then applies unchanged.

## Hooks whose wording suggests an outage

Dropping the phrases would let a rate limit fail a valid change, because it can decline the landing and accept the empty commit. The
phrases now call for four more pushes that cannot succeed: empty, landing, landing, empty. A first plan had only one further push of the
landing, which a limit that declines every third push would have imitated. A hook that declines empty commits and also uses such a
phrase still counts as an outage, because nothing then separates it from a limit.

## Invalid target graphs

Failing only at submission misses two edits that are invalid together, and wrongly fails a change that names a target which a
pending change adds. Failing only at landing makes every later change affect all targets meanwhile. Both checks are therefore used.
