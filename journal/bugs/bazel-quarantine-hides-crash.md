# Under Bazel, a quarantined failure hid a crash or an early stop

A model listed it from the manual's and the journal's known limits. A runner that crashed after a quarantined test had failed counted as passed.

**Cause.** The recipe excused the failure unless the log had one of a few known lines.

**Fix.** The target must pass in a rerun without the failed tests, or else in one with them. The list of lines is deleted. See [the recipes'
evidence](../recipe-evidence.md).

**Other options.** A `--run_under` wrapper could record the exit status. It replaces the project's wrapper, and status 1 does not tell `pytest -x` from a complete run.

**Cost.** One or two further runs of the target for each quarantined failure, and a new analysis. A test that always fails is no longer excused if its runner accepts no
filter.

**Test.** `RecipeResultsIT.bazelExcusesOnlyQuarantinedFailures`, `RecipeDifferentialIT`.
