# `submit` after a push acknowledged the previous commit

Found by a model, as a tester. An equal request joined a run that had fetched the branch before that request arrived.

`SubmissionRuns` gives a joined request the run's result only if the remote's branch is still at the fetched commit when the run has ended. Otherwise the request starts again, and gets `conflicting_content`.
Never joining was not built: a client repeats its request while a slow analysis runs, and would start one each time.

Cost: one listing of the ref for a run that was joined. Test: `BranchServiceTest.requestThatJoinsARunIsNotAnsweredForAnEarlierCommit`.
