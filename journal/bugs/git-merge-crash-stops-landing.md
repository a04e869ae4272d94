# A crash of git stopped all landing

A model, as tester, found it. Git 2.39.5 aborted on a rename to itself, and the lander took that for an outage for ever.

**Cause.** Each build and landing merged the squashed parent again to look for a revert. Every error of that merge was treated as temporary.

**Fix.** That merge is gone. If the one remaining merge ends with SIGABRT or SIGSEGV, only its change fails. The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.doesNotMergeLandedParentAgain` and `failsOnlyChangeWhoseMergeCrashesGit`.
