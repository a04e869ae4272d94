# Regression tests of code hosts and clients

Each fix was disabled by a small edit in a copy of the project, many at once, and the named tests ran. Fixes that share a test were disabled in different copies.
"Fails" means that every named test was seen to fail. [`k25-late-pause`](bugs/k25-late-pause.md) has no fix.

| Bug | Tests | How the fix was disabled | Result |
| --- | --- | --- | --- |
| `pulls-child-lands-line-removed-in-review` | `OwnDiffTest.omitsLineThatParentRemovedAfterChildBranched` | A squashed parent counts as reverted, which was the old rule's result here | Fails |
| `pulls-squash-lands-unshown-revert` | `ApprovedDiffTest.revertOfAnInheritedCommitIsNotShown`, `ReconcilerTest.approvalOfADiffThatHidesEditsIsVoidAndCausesOneAttempt` | No path is unshown; the reconciler does not ask | Fails |
| `pulls-stacked-approval-hides-revert` | `ReconcilerTest.stackedApprovalIsComparedWithEachLaterTipOfTheParent` | The same | Fails |
| `pulls-child-lands-without-parent` | `ReconcilerTest.childWaitsForAPendingParentThatIsNotInTheSamePush` | The check before landing ignores the parent | Fails |
| `pulls-k5-empty-approval-lands` | `GiteaTimelineTest.userWhoRetargetsOrReopensMayHaveReplacedTheBase`, `GitHubClientIT.changeOfTheBaseByAUserVoidsAStackedApproval`, `ReconcilerTest.approvalCountsOnlyAgainstTheCurrentNameOfTheParent`, `ReconcilerTest.childMustHaveLeftItsBaseBeforeTheParentWasClosed`, `ReconcilerTest.approvalIsVoidIfAnotherChangeHasSinceLandedFromABranchOfThatName` | Each of the rules on a branch's name is removed | Fails |
| `pulls-merged-by-button-is-cancelled`, `pulls-restore-cancels-landed-pull-request` | `ReconcilerTest.closedPullRequestIsCancelledOnlyAfterTheMainlineWasInspected`, `HostMergeTest.parentCountsAsLandedAndItsStackLands` | No inspection precedes a withdrawal; no squash is recognized | Fails |
| `hosts-default-ruleset-setting` | `GitHubClientIT.extraApprovalIsRequiredOnlyOfAnApp` | The setting is unknown | Fails |
| `hosts-protected-branch-deleted` | `GitHubClientIT.branchThatARuleProtectsIsNotDeletable` | Only `PULL_REQUEST` protects | Fails |
| `hosts-code-owner-comment` | `ReconcilerTest.codeOwnerMustApproveTheLatestCommit`, `GitHubClientIT.codeOwnerNeedsPositiveEvidence`, `GiteaClientIT.requestedReviewerMustApproveTheLatestCommit` | Owners are not matched | Fails |
| `hosts-code-owner-old-approval` | `ReconcilerTest.codeOwnerMustApproveTheLatestCommit` | An approval of any commit counts | Fails |
| `hosts-same-name-jobs` | `GitHubClientIT.onlyARepetitionReplacesAFailedJob` | The highest id wins | Fails |
| `hosts-empty-rules-reply` | `JsonClientTest.responseWithoutAnArrayIsNoEmptyList`, `GitHubClientIT.wronglyEmptyListOfRulesIsAnError` | Any body is a list; no comparison with GraphQL | Fails |
| `pulls-branch-deleted-with-new-commit` | `BranchRemoverTest.branchIsDeletedOnlyAtTheExpectedCommit`, `GitHubClientIT.branchIsDeletedOnlyAtTheExpectedCommit`, `ReconcilerTest.branchThatMovesDuringTheMergeIsKeptWithAComment`, `ReconcilerTest.childThatIsOpenedDuringTheMergeIsRetargeted` | Deletions are unconditional; no comment or retargeting follows the merge | Fails |
| `pulls-renamed-branch-deleted-while-used` | `GiteaClientIT.renamedBranchIsNotDeletableWhileAnotherPullRequestUsesIt` | Candidates are selected only by name | Fails |
| `pulls-issue-triager-queues-pull-request` | `GiteaClientIT.teamThatWritesOnlyIssuesCanAddLabels` | Writers of issues are ignored | Fails |
| `pulls-dependency-ignored-without-issues` | `GiteaClientIT.dependencyBlocksWithoutAnIssueTracker` | An absent setting is false | Fails |
| `hosts-test-merge-check` | `GitHubClientIT.checksOfTheTestMergeCommitCountUnlessItLagsAPush` | Only the head's checks count | Fails |
| `pulls-merge-allowlist-ignored` | `GiteaClientIT.connectLocksNothingWhileABranchOrAnAllowlistIsInTheWayAndDisconnectKeepsATeam` | The requirement is removed | Fails |
| `pulls-deleted-branch-lands-unmerged` | `GiteaClientIT.pullRequestStopsQualifyingAsSoonAsItsBranchIsDeleted` | The obstacle is removed | Fails |
| `pulls-fork-lfs-history-lost`, `pulls-fork-with-lfs-never-lands` | `ReconcilerTest.forkIsNotQueuedWithoutItsLfsObjects`, `GiteaClientIT.lfsObjectOfAForkIsCopiedAndAMissingOneIsNamed` | Nothing is copied | Fails |
| `pulls-public-comment-quotes-log` | `ReportingTest.publicCommentNamesOnlyFilesOfTheTree` | Any location is quoted | Fails |
| `hosts-repository-policy` | `GitHubClientIT.repositoryPolicyIsNoBranchRule` | Policies are rules | Fails |
| `hosts-revoked-app-token` | `GitHubClientIT.invalidatedTokenIsReplaced` | Status 401 keeps the token | Fails |
| `hosts-many-checks-rate-limit` | `GitHubClientIT.furtherPagesOfABatchTakeOneQueryEachAndDelayTheNextBatch` | Each pull request is paged alone | Fails |
| `pulls-branch-named-mergeq-stops-landing` | `GitHubClientIT.branchThatPreventsTheFenceIsNamedAndNothingIsLocked` | The requirement always holds | Fails |
| `pulls-k22-unreadable-stop-landing` | `ReconcilerTest.readablePullRequestIsReachedBehindAnyNumberOfUnreadableOnes` | The limit applies to all calls together | Fails |
| `hosts-locked-conversation` | `ReportingTest.refusedCommentDoesNotKeepTheLabel`, `GitHubClientIT.commentOnALockedConversationIsRefused` | A refused step is repeated; status 403 is no refusal | Fails |
| `hosts-old-label-event` | `GitHubClientIT.labelAndApprovalOutlastAPageOfEvents` | Only the last 100 events are used | Fails |
| `pulls-shadow-skips-git-pull-push` | `MergeHistoryTest.pushAfterGitPullFollowsTheMergeOnItsSecondParent` | The first parent is always taken | Fails |
| `pulls-submit-after-disconnect-fails` | `GiteaStatusIT` | The canceller does not start | Fails |
| `sign-in-needs-first-coordinator` | `SignInUrlsTest.callbackMovesToThisCoordinatorOnlyWhileThePublicOneIsDown` | Only the public URL is used | Fails |
| `hosts-comment-budget` | `GitHubClientIT.onlyWrittenCommentsCountAgainstTheHourlyLimit` | Each call takes a permit | Fails |
| `hosts-sign-in-after-rename` | `AccountVerifierTest.revokedRightsEndAfterTheMaximumAge` | No redirect is followed | Fails |
| `hosts-disconnect-fence-remains` | `JsonClientTest.refusedDeletionOfARefIsNotTakenForItsAbsence` | Every status 422 is an absent ref | Fails |
| `pulls-branch-stays-after-lost-reply` | `ReconcilerTest.mergedParentShowsItsLandingBeforeItsChildIsRetargetedOnlyIfThatKeepsFailing` | The interim status ends the completion. The older test passes that, because one lost reply no longer writes this status | Fails |
| `pulls-disconnect-discards-team-edit` | `GiteaClientIT.connectLocksNothingWhileABranchOrAnAllowlistIsInTheWayAndDisconnectKeepsATeam` | Teams and deploy keys are not recorded | Fails |
| `ops-K2-wait-outlives-coordinators` | `SubmitWaitTest.followsTheChangeToACoordinatorThatTheClusterNamed` | The cluster's list is ignored | Fails |
| `client-list-skips-urgent-change` | `ControlRoutesTest.pagesListEachChangeOnceWhateverMovesBetweenThem` | The cursor is a rank | Fails |
| `client-exit-0-without-result` | `MainTest.refusesAnIdThatStartsLikeTheHelpOption`, `LauncherIT.failsIfItsOutputCannotBeWritten` | Short options combine; errors of the writer are ignored | Fails |
| `control-succeeds-without-effect` | `ControlRoutesTest.requestThatEqualsAnUndoneOneIsStale`, `ClusterPageIT.refusesARequestThatAnotherTabHasSentAndUndone` | Every equal request is a repetition | Fails |
| `page-cannot-narrow-pause` | `WebPageIT.appliesAndListsControls` | The page of release 0.4 | Fails |
| `k35-verify-misses-and-misreports` | `VerifyCommandTest.countsBuildOfBusyClusterUntilTheLastRecordOfItsWorker`, `ReplayLogTest.pathsThatDifferOnlyInAnotherClientsChangeAreNoDuplicates` | Running builds are skipped; no path is partial | Fails |
| `client-http-contract-gaps` | `ReadRoutesTest.headHasTheStatusOfGet`, `ReadRoutesTest.filtersByATargetOfTheGreatestLength`, `ReadRoutesTest.namesInvalidQueryParameter`, `FailureCauseTest.changeWithTheIdOfAChecksHeadIsAnOrdinaryChange` | Each of the four fixes is removed | Fails |
| `dead-workers-called-outdated` | `ExplanationRoutesTest.doesNotCallAbsentWorkersOutdated` | The old text is always used | Fails |
| `fix-told-to-wait` | `ExplanationRoutesTest.saysThatAChangeIsBeingBuiltDuringAnOutage` | The same | Fails |
| `estimate-of-zero` | `ExplanationRoutesTest.givesNoEstimateOfZeroBehindADependencyThatAwaitsItsVerdict`, `OutagePageIT.dependencyThatAwaitsItsVerdict` | The filter is removed | Fails. An earlier form of the second passed |
| `page-details` | `ClusterPageIT.removesTheNoticeOfAnInvalidLinkAtASignIn`, `ClusterPageIT.showsALostWorkerDeadCoordinatorsAndAControlWithAnUnknownResult`, `OutagePageIT.workerThatFailsTwoJobs`, `OutagePageIT.directPushesOntoABrokenMainline` | The page of release 0.4; quarantines are not joined | Fails. The test of the lost worker fails at the dimming, before it reaches the Drain button |
| `pulls-contained-stays-open` | `ReconcilerTest.pullRequestThatLandedAsPartOfAnotherIsMarkedMergedWhicheverReplyIsLost`, `ContainedEditsTest.revertedEditsAreAbsent` | No attempt counts as empty; edits are always present | Fails |
| `pulls-pushed-child-retried-forever` | `ReconcilerTest.childThatWasPushedDirectlyIsRetargetedIfPossibleAndEnded`, `GiteaClientIT.landedPullRequestThatStillTargetsItsParentIsClosed` | Neither a new base nor a closing | Fails |
| `pulls-button-deletion-withdraws-child` | `ReconcilerTest.queuedChildKeepsItsApprovalIfTheMergeButtonRetargetsIt` | A new base counts as a rewrite | Fails |
| `pulls-failed-retarget-voids-approval` | `ReconcilerTest.parentIsMarkedMergedAfterItsChildWasRetargetedUnlessThatKeepsFailing` | Two attempts | Fails |
| `pulls-lfs-after-rename` | `CheckoutContentTest.fetchesLfsFilesFromTheNewUrlOfARenamedRepository` | The checkout is not repeated | Fails |
| `clients-reopened-squash-is-closed-again` | `ReconcilerTest.reopenedPullRequestIsSubmittedAgainBecauseItsLandingMayBeReverted` | A reopening is ignored | Fails |
| `clients-gitea-private-dependency-blocks-forever` | `GiteaClientIT.dependencyThatTheQueueCannotReadBlocksOnlyWhileItIsOpen` | The timeline is ignored | Fails |
| `clients-gitea-site-administrator-cannot-queue` | `GiteaClientIT.siteAdministratorCanQueueWithoutBeingACollaborator` | Only assignees write | Fails |
| `clients-gitea-new-request-lifts-objection` | `GiteaClientIT.requestForChangesOutlastsANewRequestForAReview` | Only official reviews count | Fails |
| `hosts-deferred-write-starves` | `WriteLimitTest.nextWriteOfAPullRequestPrecedesTheFirstOfALaterOne`, `WriteLimitTest.deferredWriteKeepsItsPriority`, `GitHubClientIT.labelThatWasAddedAgainSinceItWasReadIsKept`, `GitHubClientIT.branchIsKeptIfAChildWasOpenedSinceItWasRead` | Each write comes last; nothing is compared after the wait | Fails |
| `pulls-pushed-child-retried-forever`, unqueued | `ReconcilerTest.unqueuedChildThatCannotBeRetargetedLosesItsLabelOnlyIfItIsOnTheMainline` | Status 500 is never a refusal | Fails |
| `clients-shadow-blames-wrong-merge` | `MergeHistoryTest.fastForwardOfAnUpdatedBranchFollowsTheFormerTip`, `MergeHistoryTest.directPushWithASimilarSubjectIsNoPartOfAPullRequest` | Ids and author times are ignored | Fails |
| `ops-backup-test-closes-real-pull-request` | `ReconcilerTest.landingOnACopyOfTheRepositoryLeavesThePullRequestAndItsBranch` | The host's tip is ignored | Fails |
| `ops-removed-coordinator-breaks-sign-in` | `ClusterCommandTest.publicUrlMovesOnlyFromARemovedCoordinator` | The URL stays | Fails |
