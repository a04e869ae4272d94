# A merge of the mainline dropped an edit

A model, as tester, found it. The top of a stack landed without one of its edits.

**Cause.** Git merged the squashed bottom and the pending middle into a base, as if the bottom's commit were unrelated to its landing.

**Fix.** The base is computed with that ancestry (rule 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.keepsEditOfStackTopThatMergedMainline`.
