# Regression tests of landed content

Each test below was run without its fix, and failed. *Old code* means the jars of 7c3a4259 with today's tests; only the two fixtures were
adapted to its constructors. Otherwise the named edit was made in a copy of today's code. Every bug has its file `bug-NAME.md`.

| Bug | Test | Without the fix | Result |
| --- | --- | --- | --- |
| `git-renamed-file-lands-again` | `OwnDiffTest.followsRenameOfLandedFile` | Old code | Wrong files land |
| `git-union-entry-lands-twice` | `OwnDiffTest.doesNotRepeatUnionEntryOfParent` | Old code | The entry is there twice |
| `ops-stack-child-repeats-landed-parent` | `OwnDiffTest.doesNotRepeatInsertionOfParent` | Old code | The function is there twice |
| `pulls-child-lands-line-removed-in-review`, `git-underscore-trailer-hides-change-id` | `OwnDiffTest.omitsLineThatParentRemovedAfterChildBranched` | Old code | The line lands, in both cases |
| `git-merged-side-branch-lands-again` | `OwnDiffTest.recognizesCommitsOfMergedSideBranch` | Old code | `empty_diff` |
| `git-mainline-merged-into-stack-drops-edit`, `git-mainline-merged-into-stack-conflicts` | `OwnDiffTest.keepsEditOfStackTopThatMergedMainline` | Old code | A dropped edit, and `merge_conflict` |
| `git-busy-file-fails-stack-child` | `OwnDiffTest.takesManyEditsForNoRevert` | Old code | `merge_conflict` |
| `git-pull-merge-counts-as-revert` | `OwnDiffTest.findsLandingOnSecondParent` | Old code | `merge_conflict` |
| `merge-restores-deleted-file` | `OwnDiffTest.refusesMergeThatRestoredDeletedFile` | Old code | Accepted |
| `git-K10-child-undoes-revert` | `LandedContentTest.childDoesNotUndoRevertOfItsParent` | Old code | The child lands, in all 3 cases |
| `git-child-of-resubmitted-change-not-stacked` | `RevertedContentTest.stacksChildOnResubmittedParent` | Old code | The child stays pending |
| `git-pushed-and-reverted-parent-skips-rebuild` | `RevertedContentTest.buildsChildAgainIfOnePushAddsAndRevertsItsParent` | Old code | The child is already final |
| `git-force-pushed-commit-returns` | `RevertedContentTest.holdsChangeWhoseParentForcePushRemoved`, `refusesBranchOfLandingThatForcePushRemoved` | Old code | Not held, and accepted |
| `git-pushed-child-reported-failed` | `RevertedContentTest.recognizesChildThatIsPushedWithPartOfItsParent` | Old code | It stays pending |
| `ops-restore-lands-change-twice`, `ops-restore-names-wrong-commit` | `RestoredQueueTest.recognizesChangeThatLandedAfterBackup`, `doesNotLandForgottenBranchAgain` | Old code | Not recognized; with merge commits, another commit |
| `ops-restore-drops-child-deletion` | `RestoredQueueTest.keepsDeletionOfChild` | Old code | The deletion is dropped, in both cases with a restore |
| `git-trailers-dropped` | `ChangeApplierTest.writesTrailersThatGitReads` | Old code | Missing trailers, in all 3 cases |
| `git-K27-message-not-utf8` | `ChangeApplierTest.convertsMessageThatIsNotUtf8` | Old code | A replacement character |
| `git-branch-on-direct-push-conflicts` | `DirectPushTest.buildsBranchOnDirectPushThatLanderHasNotSeen` | The submission records no push | It does not land |
| `client-resubmission-acknowledges-old-commit` | `BranchServiceTest.requestThatJoinsARunIsNotAnsweredForAnEarlierCommit` | No comparison of commits | Accepted |
| `client-cancelled-branch-lands` | `RepeatedRequestTest.requestThatWasAnsweredWithAnotherIdHasNoLaterEffect` | No alias is stored | A new change |
| `pulls-squash-lands-unshown-revert`, `pulls-stacked-approval-hides-revert` | `ApprovedDiffTest` | No comparison of bases | 7 of 10 cases fail |
| The same | `ReconcilerTest.approvalOfADiffThatHidesEditsIsVoidAndCausesOneAttempt`, `stackedApprovalIsComparedWithEachLaterTipOfTheParent` | Unshown paths are ignored | Not blocked |
| `pulls-child-lands-without-parent` | `ReconcilerTest.childWaitsForAPendingParentThatIsNotInTheSamePush` | No wait for the parent | Not blocked |
| `pulls-merged-by-button-is-cancelled`, `pulls-restore-cancels-landed-pull-request` | `ReconcilerTest.closedPullRequestIsCancelledOnlyAfterTheMainlineWasInspected`, `HostMergeTest` | No inspection first, no `HostMergeRecognizer` | The first fails, and 6 of 9 cases of the second |
| `pulls-k5-empty-approval-lands` | `GiteaTimelineTest.userWhoRetargetsOrReopensMayHaveReplacedTheBase`, and the three methods of `ReconcilerTest` in its account | The events and the three rules are ignored | Each method fails |
| `k17-deposed-leader-pushes-again` | `LandingIntentTest.deposedLeaderCannotRestoreCommitsThatOperatorRemoved` | An intent may be pushed twice | The commits return |
| `k18-old-id-lands-twice` | `MainlineChangeIdsTest.keepsAllIdsAcrossPagesAndCalls` | Only the newest page is read | An id is missed |
| `k37-contained-branch-fails` | `ContainedBranchTest` | No containers | All but the case of a duplicate fail, of the 11 that it then had |
| `k37-wrong-conflict-named` | `ReportingTest.failureCommentNamesTheConflictingPullRequestAndTheFailingLines` | The old wording | Another text |

## The lander and the parsers

| Bug | Test | Without the fix | Result |
| --- | --- | --- | --- |
| `git-merge-crash-stops-landing` | `OwnDiffTest.doesNotMergeLandedParentAgain`, `failsOnlyChangeWhoseMergeCrashesGit` | Old code; for the second also no crash statuses | Exit status 134 is thrown |
| `git-history-rewrite-stops-landing` | `RevertedContentTest.landsChildAfterRewriteOfWholeHistory` | Old code | The lander never becomes idle |
| `ops-restore-pruned-commit-stops-landing` | `RestoredQueueTest.failsOnlyChangeWhoseCommitWasPruned` | Old code | The lander never becomes idle |
| `git-large-message-kills-workers` | `OwnDiffTest.refusesOversizedMessageAndBuildsNoneThatWasAccepted` | Old code; also no limit in builds | Accepted; no verdict |
| `git-job-file-stops-landing` | `JobFileTest.failsChangeWhoseFileMakesTheYamlLibraryThrow`, `FailureIsolationTest.failsOnlyTheChangeForWhichAStepThrows` | Unchecked errors are not caught | The lander never becomes idle, or overflows its stack |
| `git-transaction-hook-stops-landing`, `k6-declined-change-stalls-landing` | `FailureIsolationTest.failsAChangeThatATransactionHookDeclinesOnceAnotherHasLanded` | Only the isolated change is retried | The lander never becomes idle |
| `git-K7-hook-wording` | `FailureIsolationTest.usesADependentAsTheProbeIfTheHookDeclinesTheGeneratedOnes`, `failsNothingInAFreezeWhoseMessageQuotesTheCommit` | Wordings are compared, and no change is a probe | No verdict; valid changes fail |
| `k24-silent-remote` | `StalledRemoteIT.endsStalledCommandOnceOutageIsOver`, `completesSlowUpload` | No probe, no send queue | A timeout; the upload is ended |

## Later finds

| Bug | Test | Without the fix | Result |
| --- | --- | --- | --- |
| `git-removed-direct-push-lands-again`, `ops-restore-relands-force-removed-change` | The four tests of a refusal or failure in its account | No record of removed commits | All 11 cases fail |
| `ops-restore-resubmission-undoes-revert` | `RestoredQueueTest.repeatedChildUndoesOnlyRevertThatQueueHasSeen` | No record of unseen commits | Accepted |
| `git-stack-child-fails-after-force-push` | `RevertedContentTest.holdsChildThatIsSubmittedWhileItsParentConflictsWithForcePush` | The hold is ignored | It is final at once |
| `git-joint-dependency-lands-unbuilt` | `CurrentGraphTest.rebuildsAChangeThatGainsADependencyOnlyAfterAnother` | New inputs are ignored | It lands |
| `git-imported-history-lands-again` | `OwnDiffTest.recognizesLandedCommitsOfImportedHistory` | Roots are ignored | All 3 cases fail |
| `ops-rolling-upgrade-lands-untested-tree` | `LegacyRestorerTest`, removed with the restorer in release 0.6 | No restorer | Both cases with a restoration fail |
| [Two leads](leads-git.md) | `RevertedContentTest.buildsChangeAgainIfOnePushAddsAndRevertsItsFirstCommit`, `LineChangesTest` | Moved commits and object ids are ignored | It lands on its old build; a binary edit is a candidate |

## The property test

On the old code, `RandomHistoryTest` fails two of its four seeds. With seed 2, a landed change is pending again after a restore. With seed 4, a change lands without one of its edits.

The tests of `git-widened-change-loses-its-order`, `git-landing-removed-before-restore`, `git-large-record-stops-queue`, `ops-restore-relands-retried-change` and `ops-restore-relands-removed-commits`
were run once with all five fixes disabled, and each failed. `CommitGraphTest` and the tests of the two later regressions of these fixes were not run without their own fix; the testers' scripts showed those bugs.
