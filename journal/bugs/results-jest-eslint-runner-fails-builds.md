# The npm recipe crashed on the results of jest-runner-eslint

A model found it as a tester. Every build ended with `KeyError: 'fullName'`.

**Cause.** That runner omits the field, and an error of reading results replaced Jest's status.

**Fix.** The title is the fallback. An error of reading Jest's results, Bazel's events or a report is logged, reports no test and excuses nothing.

**Cost.** None.

**Test.** `RecipeResultsIT.npmKeepsTheStatusOfJestIfItsResultsAreUnreadable`.
