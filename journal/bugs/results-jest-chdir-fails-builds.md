# A Jest test that changed the working directory failed every build

A model found it as a tester of the fix of `results-jest-circular-failure-defeats-quarantine`.

**Cause.** The results processor ran `jest --showConfig` in the directory that the tests had left.

**Fix.** It uses `PWD`, which the script's shell has set. The workspace's directory would be wrong after `cd tests && jest`.

**Cost.** None.

**Test.** `RecipeResultsIT.npmFindsTheConfigurationAfterATestHasChangedTheDirectory`.
