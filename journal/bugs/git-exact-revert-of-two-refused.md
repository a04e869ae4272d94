# An exact revert of two commits was called inexact

A model that reviewed the [rules for landed content](../landed-content.md) found this regression. The resubmission of the later commit was refused.

**Cause.** Only the named commits after the branch's fork point were reverted for the comparison.

**Fix.** The named commits are read from git, whatever their age. A revert of a revert may now be inexact, because it often includes a fix. It must [restore or replace every line](git-child-relands-replaced-parent.md) of the first revert: another review showed that a partial one would otherwise drop a resubmitted commit.

**Test.** `RevertedContentTest.acceptsRevertThatAlsoRevertsCommitBeforeForkPoint` and `landsOnlyNewCommitsAfterRevertOfRevertWithFix`.
