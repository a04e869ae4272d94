# One submitted `jobs.yaml` stopped all landing

Found by a model, as a tester. The tag `!!str%20` made every landing step throw, and 20,000 nested expansions ended the lander's thread, while
`status` said `healthy`.

| Cause | Fix | Test |
| --- | --- | --- |
| SnakeYAML throws `IllegalArgumentException`, which `YamlSection` let through | Any exception of the library is invalid YAML | `JobFileTest`, `GraphParserFuzzTest` |
| The shell scanner recursed without a limit | The shell parser bounds all nesting | The fuzz test of `config.shell` |
| The lander repeated a step that threw, and reported nothing | [It narrows the error to its change](git-transaction-hook-stops-landing.md), and reports any other | `FailureIsolationTest` |
| An `Error` ended a thread unnoticed, and an executor ends a periodic task that throws | `NodeRunner` stops the node on an `Error` of any thread; `PeriodicTask` passes it on | `ThreadErrorTest`, `PeriodicTaskTest` |

A `StackOverflowError` while one change's commit is created counts against that change instead of stopping the node, because each leader would
otherwise stop in turn.
