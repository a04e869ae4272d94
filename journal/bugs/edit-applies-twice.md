# The child of an amended parent landed the parent's earlier version (narrowed)

A model listed this as [undecidable](../landed-content.md#undecidable). In a test, the child landed a file that the amendment had removed, and repeated an insertion that it had moved.

**Cause.** Only commit ids connected a branch with a landing, and an amendment changes the id.

**Fix.** `AmendedCommitCheck` runs at the submission and before the push. It refuses a branch, with both repair commands, if all of these hold for one of its own commits:

1. A landing that the branch has not merged has its author, time and subject. For the later commits of a squashed landing, the subject suffices.
2. That landing repeats a hunk of those commits, and is not reverted.
3. The commit would still modify the mainline, in a file without a conflict.

So a child still lands after a plain rebase of its parent, or after an amendment that only adds edits.

| Option | Why not |
| --- | --- |
| Refuse the commits of superseded changes | The first version need not have been submitted, and the history has no index by commit |
| The time and a hunk, without the subject | Built first. It refused valid branches in four existing tests, which create several commits in one second, as scripts do |
| An equal hunk alone | Two authors often add the same import |

**What remains.** A copy with another author time or subject, or without a common hunk, looks like an unrelated commit, and no record distinguishes the two. More than four landings with one author and time are ignored.

**Cost.** No process unless a time matches or a landing has only some of the branch's commits.

**Test.** `AmendedParentTest`, of which six cases failed before.
