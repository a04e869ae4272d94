# Edits that a revert has taken from a branch

## Problem

Release 0.5 [recognized only exact reverts](landed-content.md), by a commit id in the message or by equal paths, and took everything else for an edit.
After any other revert, a branch with the reverted commits and a fix landed as the fix alone, and was reported as landed. Its refusals advised
a rebase, and `git rebase main` skips a reverted commit, which dropped the feature too. At the same time, the check of an author's merges refused ordinary resolutions.

## Decision

**Content decides whether something is lost** (`LostEditCheck`). For each landing whose commits the branch has, the check follows its files through the
later commits, and compares each hunk with the tree that would land. If a hunk is in its earlier state there, and not in the branch's head, the branch is refused.
It runs at submission and before the push. An exact revert still makes the commits land again, so the check then finds nothing.

| Kind | Earlier state |
| --- | --- |
| Added, deleted or renamed file | The old set of paths is back. Renames are found in each commit |
| Mode, binary file, link, submodule | The old mode or object id is back |
| Replaced or deleted lines | The removed lines are back, or a part of the hunk is exactly inverted |
| Inserted lines | They are gone, and were neither replaced nor moved in their file |
| Any lines that the head has unchanged | One commit undid them, and no later one repeated them |

A message can add doubt and never removes it: if a commit names the landing as reverted, any edit of a hunk counts. Such a commit that undoes nothing is now ignored.

**Each refusal names its command** (`BranchRepair`), and two if only the author knows whether the edits should land. It is `git rebase --onto` for a linear branch,
a merge where that keeps the author's merges, and otherwise a reset and a cherry-pick. A pull request gets it as a comment, because a status is truncated.

**Only git's silent edits make a merge wrong** (`MergeErrors`). Where git reported a conflict, the author has decided. An error that a later commit corrects no longer counts.
Merge bases that conflict give a base with conflict markers, as in git.

## Options

| Option | Result |
| --- | --- |
| Land a landing again whenever all its hunks are undone | Not built. A commit that moves the code to another file, or replaces a workaround, looks the same as a revert with a note, and the code would land twice |
| Find renames in one diff from the landing to the result | Rejected on the report's own example: its deleted `export.py` and its new `fix.py` have equal content. The check of merges had that fault, and a test found it |
| Compare only the last tree | An appended line that is reverted below a later one looks like an edit of that line. Hence the last row of the table above |
| Compare whole lines | Missed a reverted element of a list, because the next element had added a comma. Lines are compared without trailing commas and white space |
| Count a moved single line as undone | Refused 3, 8 and 17 of the children below, instead of 3, 3 and 15. Formatters move imports |
| Exempt merge commits, where the reviewed diff equals what lands | It would keep git's own trap, in which a reverted branch lands as its fix alone. Merging the mainline is a cheap remedy, so the rule covers both methods |

## Refusals of ordinary branches

The last 600 commits of mergeq's own history at d67812e4 were replayed as squashed landings, with submissions at every fourth. A child adds one file to a landed commit.
A merged child is the next real commit, with the mainline merged into it.

| Branch | Count | Refused by 0.5 | Refused now |
| --- | --- | --- | --- |
| Child, 1 landing after its parent | 137 | 0 | 3 |
| Child, 10 landings after | 137 | 0 | 3 |
| Child, 50 landings after | 137 | 0 | 15 |
| Merged child, no conflict | 116 | 0 | 0 |
| Merged child, conflicts resolved with its own side | 21 | 4 | 3 |
| Merged child, conflicts resolved with the mainline's side, and its edit made again | 21 | 21 | 2 |
| All | 569 | 25 (4.4%) | 26 (4.6%) |

So resolutions fell from 60% to 12%, and children rose from none to 5%. Most of those children have a hunk that really is in its earlier state, usually an import that a later commit removed.
That is the price of the rule. One team edits the same files here, so 50 landings are far more related than in a large repository.
Two of the three merges that are still refused were inspected: in both, git had duplicated an import that the child had moved.

## Cost

Medians of 9 submissions of a child whose parent's line was edited, in milliseconds, in process on 3 cores of a shared machine. The versions alternated twice.

| Commits before the parent | Commits after it | 0.5 | Now |
| --- | --- | --- | --- |
| 100 | 100 | 156, 122 | 151, 155 |
| 200,000 | 100 | 180, 115 | 160, 158 |
| 100 | 10,000 | 1,353, 1,090 | 1,460, 1,596 |

The time depends on the commits since the branch left the mainline, as before, and not on the earlier history. A branch that inherits no landing starts no further process.

## Tests

`LostEditTest` and `AuthorMergeTest` have the known cases, and run the commands in a shell. `RandomHistoryTest` also draws partial and mixed reverts and reverts of two landings, none
of which names a commit. It runs one command of each refusal, and submits the result, which must be accepted. `ProvenanceOracle` judges these from values alone: a value that the head has from a landed commit,
and whose key has its earlier value on the mainline, must land. A refusal for a lost edit needs a value that was undone.

On d67812e4, with the assertion that a refusal names a command removed, seeds 3 and 4 of the 6 in CI fail for a dropped value. On the new code 48 seeds pass, after a first run failed 3.
Seed 48 was a real fault: with merge commits, a sibling's landing of a shared commit below the fork point was not inherited. In seeds 9 and 15 the test landed a repaired copy and also the original,
so one edit applied twice. It now abandons the original, and a refusal whose command copies a pending parent says to cancel that.

Four expectations were replaced. A child after a partial revert had to land without the reverted file. Two tests matched the word "rebase" or a merge's id in a refusal, and now run its command.
`RandomHistoryTest` counts change ids along first parents, because a merged cherry-pick repeats one.

## Limits

- A [revert of some lines or words](bugs/partial-revert-counts-as-edit.md) is an edit if its commit makes another edit of the same file. So is a commit that deletes a file and adds a similar one.
- A command that lands edits again copies the whole landing. It stops at a conflict where the mainline has edited another part, and can repeat a line of a `merge=union` file.
- A cherry-pick omits the edits that an author made in a merge. The refusal names those merges.
- A commit that was pushed directly is no landing, so its revert is checked only for [its author's own branch](bugs/revert-of-direct-push-unchecked.md).
- If a patch of one file exceeds 32 MiB, the branch is refused.
