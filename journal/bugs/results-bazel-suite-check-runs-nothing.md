# A valid change was blamed for a broken test of a `test_suite`

A model found it as a tester. The manual member of a suite failed on the mainline too, but each check skipped it and passed.

**Cause.** Builds reported the member, which the recipe's query on tags did not select. A member from another repository also lost its `@`.

**Fix.** Builds and checks select from Bazel's own expansion, which has the members of suites. The failure of a test that an alias runs is reported for the alias. See
[the recipes' evidence](../recipe-evidence.md).

**Other options.** Counting a check only if it reports the failed target as passed would also cover a team's own command. It was not built.

**Cost.** None.

**Test.** `BazelRecipeIT.buildsAndTestsWhatBazelSelectsForAllRules`.
