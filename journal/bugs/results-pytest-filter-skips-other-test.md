# The rerun of a quarantine skipped other pytest tests

A model found it as a tester of the fix of `bazel-quarantine-hides-crash`. With `pytest -x` and `test_total` quarantined, a defect in `test_total_with_tax` landed.

**Cause.** `-k` matches substrings, and the rerun was compared only with the tests that had passed before the stop.

**Fix.** A run with `--setup-plan` first lists every test. The expression includes the similar names again, and the rerun must report each listed test that did not fail.
A report that does not name pytest gets no such filter.

**Other options.** `--deselect` matches prefixes. A plugin would be exact, but the test's sandbox and `PYTHONPATH` need not reach it. `--maxfail=0` in `PYTEST_ADDOPTS` loses to `-x` on the command line.

**Cost.** One more start of the target, without its tests. A name that `-k` cannot express, such as one with a space, is excused only by a rerun that passes with it.

**Test.** `RecipeResultsIT.bazelRunsEveryOtherTestOfPytest`.
