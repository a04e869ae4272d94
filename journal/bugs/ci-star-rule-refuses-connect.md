# A protection rule `*` made `connect` refuse the CI

A model found it. It reported that the rule matches `mergeq/build/*`, which Gitea does not apply it to.

**Cause.** The globs of branch rules were parsed like those of checks, whose wildcards match slashes.

**Fix.** In a branch rule only `**` matches a slash.

**Cost.** None.

**Tests.** `GiteaRulesTest.onlyADoubleStarOfABranchRuleMatchesASlash`.
