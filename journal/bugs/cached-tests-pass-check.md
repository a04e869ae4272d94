# A check of the mainline passed from the cached results of an unknown tool

A model listed it from the manual's limits. While a service was down, a change's tests ran and failed, the check took the old result from `$HOME`, and the change was blamed.

**Cause.** A check turned off the caches of five known tools, and trusted everything else.

**Fix.** Only known entries of `$HOME` are trusted (`UnknownCaches`). If a passed check saw others, it runs again with those hidden by whiteouts, and both runs must pass. The second
run's cache is discarded. A command that turns off its cached results itself says so with the file `$HOME/.mergeq-checks-run-tests`.

| Rejected by reasoning | Problem |
| --- | --- |
| An empty `$HOME` | One stray file would cost a cold build of a whole Bazel or Maven project, which may exceed the timeout |
| Only the run without unknown entries | It passes where a damaged cache fails every other build, and so blames a valid change |

**Cost.** With unknown entries, a passing check takes a second run, which is cold for that tool.

**Limits.** A remote cache of an unknown tool is beyond the worker. Without a sandbox, or with another `HOME`, the directory also has toolchains and credentials, and nothing is hidden.

**Tests.** `CachedTestResultsIT.checkIgnoresTheTestResultsOfAnUnknownTool` and `checkRunsAgainOnlyWithoutUnknownCachesAndKeepsThem`.
