# The remedy of a refusal dropped the reverted commit

A model, as tester, found it. A refusal advised a rebase, and `git rebase main` skipped the feature, because the mainline's history had its patch.

**Fix.** Each refusal [names the command](../lost-edits.md#decision) that repairs the branch. So does the conflict of a branch with reverted commits.

**Test.** `LostEditTest.repairsBranchWithOrWithoutFeature`, and each other test that calls `OwnDiffFixture.landRepairedBranch`.
