# Common command lines were refused, or failed every build

A model found them as a tester, in the workflows of public projects.

| Command | Fix | Rejected |
| --- | --- | --- |
| `check \|\| (echo x && exit 1)` | `a && exit N` is accepted at the end of a subshell or of a block after `\|\|`, where both paths fail, and wherever `a` is `echo` or `printf` | Accepting it everywhere: `make && exit 1` can mean "this must fail" |
| `. ./functions.sh`, which defines `run-tests` | The file is sourced outside POSIX mode if it defines such a name or sources another file | Leaving that mode for every file: Bash 5.2 then continues after `$((1/0))` in it, with status 0 |
| `"$(git ls-files \| xargs grep -l X)"` | Each `grep` that `xargs` or `find -exec ... +` starts there runs under a wrapper that maps status 1 to 0 | Accepting status 123 of `xargs`: it also stands for an invalid pattern |

`git fetch origin` still fails, as documented: a checkout has no remote.

**Limit.** In a file that is sourced outside POSIX mode, an arithmetic error skips one command, as in plain Bash.

**Test.** `ShellScriptTest.runsCommonIdiom`.

Two rarer idioms were [fixed later](shell-rare-idioms-fail.md).

## `$?` in a substitution

A model found as a tester that `[ "$(grep -q X file; echo $?)" -eq 0 ]` always passed, because a false predicate in an argument's `$(...)` was given status 0.
If the next statement reads `$?`, the predicate now keeps its status without ending the shell. Where that is not exact, as for a block, `xargs grep` or `PIPESTATUS`, a false result fails the command.
Refusing the idiom was rejected: its meaning is clear.
