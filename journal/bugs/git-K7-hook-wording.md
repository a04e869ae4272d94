# A hook's wording stopped all landing, or failed a valid change

Found by a model, as a tester. `HookCheck` compared the words of two refusals. Now only an accepted probe is evidence, and another pending change
serves as the probe if the hook declines the generated ones. The account is in [bugs/git-transaction-hook-stops-landing.md](git-transaction-hook-stops-landing.md).

Tests: `FailureIsolationTest.usesADependentAsTheProbeIfTheHookDeclinesTheGeneratedOnes` and `failsNothingInAFreezeWhoseMessageQuotesTheCommit`.
