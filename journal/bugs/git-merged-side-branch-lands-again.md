# Landed commits of a side branch were not recognized

A model, as tester, found it. A child of the side branch landed without its deletion.

**Cause.** Landed changes were found by the author time of their first commit, which the side branch lacked.

**Fix.** Each landed commit lists its commits (rule 1). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.recognizesCommitsOfMergedSideBranch`.
