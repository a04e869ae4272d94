# What a change lands

## Problem

Models that tested release 0.4 found some twenty ways to land wrong content with default settings. They had one cause: mergeq
guessed what had landed and what was reverted.

| Question | Guess of release 0.4 | Why it fails |
| --- | --- | --- |
| Was a squashed parent reverted? | Merge it again, and see whether a file changes | A merge is not idempotent. Next to another edit an insertion applies twice, a rename looks like a deletion, and a union merge repeats lines |
| Which commits of a branch have landed? | Look up the changes whose author time a commit shares | It misses merged side branches, and everything that a restore has lost |
| Has a restored change landed? | Merge it onto its own landing, and expect no difference | Not idempotent either, and it needs a commit that may be pruned |
| What is the base of the diff? | Give git the mainline and all parents as merge bases | Git does not know that a squashed commit holds its sources |

## Rules

The code is in `io.mergeq.git.history`. A model in Python tested the rules first, on 3,000 random histories.

1. **The mainline records what landed.** Each landed commit has a `Mergeq-Commit` trailer per own commit, read without git's trailer
   parser. For a commit of an earlier release the list comes from the history store. Without that, `LandedCommits` searches the
   branch for commits whose merge onto the landing's parent gives its tree, and refuses the branch if only the author and time match.
2. **A revert is exact** (`RevertFinder`). It descends from the landing, names it or modifies the same paths, and has the tree of
   `git revert`. It does not count if it is itself reverted, or is a landing of the branch's own commits. Any other revert is
   [found by its content](lost-edits.md), which release 0.5 did not do.
3. **The base is fixed at submission** (`BaseCalculator`). It is the merge of all other commits, in which a landing counts as a
   descendant of its sources. Builds and landings do one merge with it, and restore nothing.
   A commit is no own commit if the branch merged its landing before the revert, or if it lies below another change and no change
   holds it, which means that a force-push removed it.
4. **The author's merges are checked**, because git made them without that ancestry.
5. **The own commits are computed again before the push** (`OwnDiffCheck`). If that gives another tree, the change fails; after a
   force-push it is held. A union file may gain only lines of the own diff.
6. **Ambiguous evidence is refused**: a reverted commit whose edits [another commit repeats](bugs/git-child-relands-replaced-parent.md),
   and a [landed](bugs/git-child-of-removed-parent.md) or [pushed](bugs/git-removed-direct-push-lands-again.md) commit that a force-push removed.

## Choices

| Choice | Alternative |
| --- | --- |
| A computed base is stored as its merges, which every node repeats and verifies | A pinned commit needs a push for each pull request, and a restore could find it pruned |
| One trailer line per commit | One long line would fail hooks that limit the length of lines |
| The mainline stays a merge ancestor of a simple base | With a strictly fixed base, a change conflicts with its own first commit once that is pushed directly |
| Lines are compared before a candidate revert is merged | A stack of n changes of one file would take n²/2 merges |
| A base that differs from git's gets a payload type that older workers refuse, and needs rules version 4 | They would build another tree than the one that lands |
| A reverted landing of which the queue has no record does not land again | Step 4 of a restore would undo every revert since the backup |

## Tests

`OwnDiffTest`, `RevertedContentTest` and `RestoredQueueTest` have the known cases. `RandomHistoryTest` runs the production code on
random histories; its oracle treats a commit as assignments to a map, and performs no merge. Against 7c3a4259, 38 of the 42 cases of
that time failed, and seeds 2, 4, 5, 6 and 7 of the first 8. A first run of 60 seeds against the new code reported two duplicated
log entries. Both were the test's fault: it sorted the log at every commit, which moved lines.

That oracle repeats the rules for own commits, so `ProvenanceOracle` was added. It knows only which branches landed and which values the
mainline had. Each value that a landing writes must come from a commit that never landed, or whose landing was undone, and each edit of a
new commit must arrive. The test also asserts that its seeds cover every kind of history. On 7c3a4259, seeds 2 and 4 of the four in CI fail,
and with only the new oracle so do seeds 5, 6 and 7: for a dropped edit, a repeated one and a duplicated function. On the new code, 27 of 28
seeds passed. The other reported a real conflict as a false one, because the first oracle measured distance by index and ignored absent functions.

Three expectations were wrong and were replaced. Two methods of `LandedContentTest` required a pending child to undo its parent's
revert. `MergeDifferentialTest` took `git merge` as the oracle for a stack child, which brought back a reverted edit that the parent
had cherry-picked; it now compares with the cherry-pick of the child's commit.

A second model reviewed the first version on the real system, and found three regressions that the oracle shared or never generated:
[git-sibling-lists-reverted-parent](bugs/git-sibling-lists-reverted-parent.md),
[git-continued-branch-relands-removed-commit](bugs/git-continued-branch-relands-removed-commit.md) and
[git-exact-revert-of-two-refused](bugs/git-exact-revert-of-two-refused.md).

## Cost

Medians of 20 changes in milliseconds, in process, on a repository of a few files. The versions alternated on 4 cores of a shared machine
with a load average of 18 to 53, so differences below a third are noise. A landing includes the lander's next poll.

| | 7c3a4259 | Release 0.5 |
| --- | --- | --- |
| Submission of an independent branch | 99, 145, 151 | 159, 169, 147 |
| Its landing | 192, 269, 283 | 325, 390, 320 |
| Submission of an independent branch after a force-push | 110, 145, 133 | 252, 170, 147 |
| Its landing | 197, 279, 239 | 498, 351, 308 |
| Submission of a branch that continues after up to 19 landings of one file | 133, 154, 157 | 283, 298, 264 |
| Its landing | 226, 269, 262 | 499, 537, 503 |

An earlier measurement, of the five first rules alone, gave 110 against 135 ms for an independent submission, and 210 against 220 ms for its landing.

Each landing now reads the mainline since the oldest fork point of its changes. For a branch with landed commits, both steps also
compare the paths of every later commit. Large repositories were not measured. A landed commit grows by 56 bytes per own commit.

Random histories undo edits, revert and force-push far more often than a team does. In 28 of them, 80 of 609 submissions were refused,
rule 5 failed 2 changes, and 228 landed.

| Refusals | Reason |
| --- | --- |
| 47 | A commit of a landed change that a force-push removed. Every later commit on such a branch counts again |
| 19 | Rule 4; 89 branches with merges were accepted |
| 13 | A reverted commit: 6 that a restore had lost, 6 partly applied again, and 1 below a landed one |
| 1 | Two pending parents, as in release 0.4 |

No branch was refused for a new reason unless it had a merge, or a reverted or removed commit. These figures predate the
[records of removed commits](bugs/git-removed-direct-push-lands-again.md), which affect only a queue that has had a force-push or a restore.

On three coordinators whose leader was killed, stopped and paused during pushes, two runs of 90 s landed 55 changes correctly. So did
a rolling upgrade from 7c3a4259 with 42 landings, and a restore of its backup. With all six rules, a run of 100 s landed 45 changes
correctly and refused no branch, and a rolling upgrade with stacks pending landed 34 and refused none of 45.

## Undecidable

- Deleting a landing's only file is a revert.
- As in git, one edit in two different commits can apply twice. The child of an amended parent [is refused](bugs/edit-applies-twice.md).
- A new commit that applies a reverted change again in other files, with another author time, looks unrelated. A child of the old
  commits lands those too.
- A commit that a force-push removes [before any coordinator has seen it](bugs/git-removed-direct-push-lands-again.md) is an ordinary commit of a later branch.

## Exact rules and limits in release 0.6

### After a revert

A branch *inherits* a landed change if it contains that change's commits, as a stack child or a continued branch does. If the mainline has undone
a hunk of that change and the branch still has it, the branch lands with the hunk or is refused. mergeq compares content, including renames, modes and binary files.

| The mainline has | Result for a new submission |
| --- | --- |
| A commit with exactly the result of `git revert` | The reverted commits land again with the branch |
| The same, but the change landed in a merge commit, or the branch merged its squashed commit before the revert | Refused |
| A partial revert, one with other edits, or one in several commits | Refused |
| Other edits of the change's lines or files | Only the own diff lands |

A change that is already pending at the revert fails as `merge_conflict`. A branch that left the mainline after the landing, or that contains the landing's merge commit, inherits nothing: as in git, its diff lacks the change.

### Refusals

A refusal names the commit, the files and the command that repairs the branch; a pull request gets it as a comment. After a revert there are two commands:

```
to land those edits again, `git rebase --onto 66c9d423a44c 5086e98aa500`; to land the branch without them, `git rebase --onto 66c9d423a44c f1f6428102da`
```

Fetch the mainline, and run one on the branch. If it stops at a conflict, resolve that and run the rest of the command. Do not use a plain
`git rebase main`: it skips a reverted commit, because the mainline's history has its patch.

A branch is also refused if:

- it merged the mainline after its parent landed squashed, git silently restored or duplicated something, and the branch still has that. Your own resolution of a conflict always counts;
- it has an edit that is missing on the mainline, and a commit names that landing as reverted;
- it contains commits that a squashed change has discarded, as with `git merge -s ours`;
- it contains a reverted commit, and another commit has since repeated one of its hunks in the same file, or is a cherry-pick of it;
- it contains a commit that a force-push removed, or a commit of a landed change that it removed. Two kinds of branch land again: the unchanged branch of a landed
  change that the queue still knows, and one that has only removed direct pushes of one author;
- after a restore or a recovery, it contains any commit that a queue with the same committer landed, and that the mainline lacks. Import another repository's with `git merge --squash`;
- a reverted change in it cannot be separated from a later one;
- it contains a reverted commit whose landing or revert happened in a period that a restore or a recovery has lost;
- a `merge=union` file would gain lines of another change.

### Direct pushes

A pending change is marked landed if the new commits include its own commit, or one whose trailers have its id and its commits. A queue restored
from a backup therefore lands nothing twice. If a merge includes its commit but none of its edits, the change fails as `merge_conflict` instead.

After a force-push that removes commits, the changes on the affected targets are held until a check passes. If the check fails, the mainline is broken.
A change that no longer merges, or whose stack parent was removed, stays held until the content returns or its author rebases it, and fails after 24 hours. With merge commits, so does
every change that contains a removed commit. Its stack children are held with it, also new ones. Landed changes that the force-push removed are not pushed again; `mergeq status` shows the removed tip.

The queue follows a force-push once it has pushed the ids of the removed commits, at most the newest 10,000, to a ref below `refs/mergeq/removed/`. Branches with those commits are then
refused, also after a restore. A force-push of the default branch counts for every queue of its repository, and one of another branch only for that branch's queue. The ref keeps none of their content, and does not count for a commit that has returned to the mainline. A restored queue lists the commits that it has missed below `refs/mergeq/unseen/`.
It also records a force-push that has removed landings while no cluster ran, unless the remote has pruned them. A commit that is pushed and removed before any coordinator sees it leaves no record.
