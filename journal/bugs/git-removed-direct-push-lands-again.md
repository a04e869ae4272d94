# A new branch landed a commit again that a force-push had removed

The [account of landed content](../landed-content.md) listed two cases as undecidable, and a model reproduced both. A commit is pushed directly, a
force-push removes it, perhaps for a secret, and a branch that started from it lands it again. The child of a removed squashed parent did the
same if a restore had lost the parent's record. A model, as tester, found a third case: a restored change landed again after a force-push had removed its landing.

**Cause.** The only evidence of a removal was the queue's history of landed changes. It has no direct pushes, and a restore truncates it.

**Fix.** Before the queue follows a force-push, `MoveRecords` pushes a commit without files or parents to `refs/mergeq/removed/`. Its message
lists the removed commits, and the commits and the change id that their trailers name. `RemovedLandings` refuses a branch with one of them, and
`RemovedLandingCheck` fails a restored change whose landing is among them.

The first format had one line per commit. A second model found that a hook's limit on line length then stopped the queue, and that an id with a space was truncated. Each id now has its own line.

An accidental push is usually submitted next. So a branch is accepted if all its own commits are removed direct pushes of one author, and so is a
change that supersedes it. With a new commit on top, it cannot be told from a branch that merely started there, and is refused.

| Option | Result |
| --- | --- |
| The ids in the replicated state | A restore loses them, and the snapshot grows without limit |
| A ref to the removed tip | It keeps the secret on the remote |
| Land the branch without the removed commits | After an accidental push, it lands without one of its edits |
| Follow the force-push even if the record is refused | A frozen remote, which is likely during such a cleanup, would lose the evidence |

**Cost.** One push per force-push. While the remote refuses it, the queue does not follow the force-push, and `mergeq status` shows the error. After the
first force-push or restore, each submission lists those refs. Each leader lists them once. After `git commit --amend` on the mainline, branches on the old commit need a rebase.

**What remains.** If no coordinator sees the removed commit, the remote and the queue are in the same state as if its author had only committed it to the
branch. No fix exists for that: `RevertedContentTest.omitsDirectPushThatWasRemovedBeforeAnyPoll` is expected to fail. A landing that a force-push
removes between the loss of the cluster and a restore has [its own account](git-landing-removed-before-restore.md).

**Tests.** `RevertedContentTest.refusesBranchOfDirectPushThatForcePushRemoved`, `landsAccidentalPushThatItsAuthorSubmits` and `refusesRemovedPushAboveRemovedPushOfAnotherAuthor`;
`RestoredQueueTest.refusesBranchOfForgottenChangeThatForcePushRemoved` and `failsRestoredChangeWhoseLandingForcePushRemoved`.
