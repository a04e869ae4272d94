# Seven more commands differed from their meaning

Models, as tester and as reviewer, compared the rewritten scripts with Bash.

| Command | What happened | Cause and fix |
| --- | --- | --- |
| `f() { echo a >dir/log; make; }; f \|\| exit 1` | Passed although the redirection failed | `echo` counted as infallible. A command that opens a file does not, so this is refused like any such function |
| `! grep -E '(' file` | Passed with an invalid pattern | Status 2 counted as a missing file. It now does only if a second search with `--no-messages` prints no error |
| `! a \| grep x - missing`, or with `<(a)` | Passed with a match | The second search could not read that input again. Status 2 now fails |
| `set -- 1; trap 'exit $1' EXIT; exit 0` | The trap saw other arguments | The shell exited inside an inserted function. That function now only computes the status |
| `readonly file`, `readonly IFS` | `<(a)` and `wait` failed | Inserted functions declared those names. `readonly status` had been fixed before |
| `. "$f"` | Failed for a file in the working directory | Only a literal name got the prefix `./` |
| `grep -m1 ready <(server)` | Waited until the build timeout | The output of `<(a)` is held until its status is known. A server cannot be told from a test, so a reader that stops early is refused, with both rewrites |

`read line < <(a)` is still accepted, because it is the usual way to parse a program's output.

The first version of the `exit` fix put `&&` after the inserted call. That turned `set -e` off in the substitutions of its arguments, which `ShellScriptPropertyTest` found.
The second chose the status by arithmetic, which reads `null` or an empty value as 0. A model, as reviewer, landed a defect with `exit "$(jq .failures report.json)"`.
`ShellScriptTest.exitsWithTheStatusOfPlainBash` now compares such operands.

**Tests.** `ShellScriptTest` has each row. The property test reads `<(...)` with `od` instead of `head`, and two of its templates name their first job in a `kill`, so that they are still accepted.

**Cost.** The first and last rows refuse commands that release 0.4 accepted.
