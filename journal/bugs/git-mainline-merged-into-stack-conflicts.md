# A merge of the mainline caused a false conflict

A model, as tester, found it. The top of a stack conflicted with its own parent.

**Cause.** Git merged the squashed bottom and the pending middle into a base, as if the bottom's commit were unrelated to its landing.

**Fix.** The base is computed with that ancestry (rule 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.keepsEditOfStackTopThatMergedMainline`.
