# A quarantined Jest test excused a crash of the run

A model found it as a tester. A missing `await` made Jest exit with 1 after it had written its results, and the change landed.

**Cause.** Status 1 with complete results counted as a failure of tests only, unless the log had a known line.

**Fix.** The test script must exit with 0 in a rerun that skips the failed tests by name. That pattern also skips equal titles in other files, so each such file runs once
more. The list of lines and the check of reporters are deleted.

**Other options.** A results processor could clear `success` in the first run, but it cannot see whether a reporter has failed too.

**Cost.** A second run of the workspace's test script for each quarantined failure. With coverage thresholds, [a third](results-jest-coverage-defeats-quarantine.md).

**Test.** `RecipeResultsIT.npmExcusesNoFailureOfJestThatNoTestCaused`, with a stand-in for Jest, and with the real one if `JEST_NODE_MODULES` is set.
