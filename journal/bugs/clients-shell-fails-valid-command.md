# Valid Bash failed every build

Found by a model, as tester. `mkdir build && cd "$_"` failed, because an inserted call replaced `$_`. It now keeps it.

Three others failed in POSIX mode: `source env.sh` without a directory, `source ./missing || true`, and a function named `run-tests`. The rewriter now makes each work.
Leaving POSIX mode was tried and rejected: with `set -e`, ordinary Bash continues after an arithmetic error such as `$((1/0))`, which would hide failures.
A sourced file therefore still cannot define such a function, and the manual names the mode.

**Test.** `ShellScriptTest.passesIfFailureIsHandled`.
