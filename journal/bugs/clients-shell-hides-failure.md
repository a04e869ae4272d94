# Six more accepted commands hid a failure

Found by a model, as a tester of [the shell rewriter](builds-failed-substitution-ignored.md). Each landed a defect.

| Command | Cause | Now |
| --- | --- | --- |
| `"test_$t" \|\| status=1` | A partly computed name counted as a program | It may call any function whose name fits, so it is refused like a direct call |
| `trap 'exit $status' EXIT` | The trap saw a local variable of an inserted function | Those have a prefix |
| `a \|\| exit $(convert $?)` | Inserted calls reset `$?` | They return it |
| `shopt -s lastpipe` | An edited pipeline ends in a subshell | Refused. An existing job runs unedited |
| `cat <<END \| bash` | Only `echo` counted as a script's source | Refused |
| `"$BASH" -c`, `script -c` | Not recognized as shells | Refused unless the script is one simple statement |

**Tests.** `ShellScriptTest.failsIfAnyLineFails` and `refusesAmbiguousOrInvalidLine`.
