# `exit` did nothing in an exported function

A regression of [the shell rewriter's fix](builds-failed-substitution-ignored.md), whose account has the cause and the fix. `ShellScriptTest.runsRefusedJobOfAnEarlierRelease` shows it.
