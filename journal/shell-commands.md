# Reporting every failure of a build command

## Problem

Release 0.3 chose shell options by patterns on the command's text. Any `| grep` or `| head` turned `pipefail` off for the whole
command, and a `test`, `grep` or `exit` anywhere in an `&&` line made it a condition. `make test | head` therefore landed broken code.

## Options

| Option | Result |
| --- | --- |
| `pipefail` everywhere | Not built. `yes \| head -1` fails, and `if lint \| grep -q error` is false exactly when lint reports an error |
| Accept status 141 | Not built. `head` can end `make test` by SIGPIPE before its first failure |
| Discard the remaining output of every pipe | Not built. `yes \| head -1` never ends |
| Insert a relaying command into each pipe | Not built. It shifts `PIPESTATUS`, and waits for a daemon that inherited the pipe |
| Parse the command. Known text filters may end by SIGPIPE, and other commands run to their end | Chosen |

No parser for Bash was available without native code, so `config.shell` has its own. It only finds statements and inserts text
around them, and Bash still runs the result. A construct that it cannot parse is refused at start-up.

## What failed

- The first version refused `wait` without an argument, which four of the project's own test commands use. `wait` is now a function
  that reports failed jobs.
- `{ while true; do echo y; done || accept; }` ended with status 141, because SIGPIPE ends the shell that runs a builtin. Each filter
  now has its own subshell.
- `bash -c 'false; true'`, `eval` and substitutions in here-documents still hid failures. A script in one quoted argument is now parsed too.

## Limits

- Three forms are refused, because the text does not say whether a failure is expected: `cmd && break`, `! cmd | grep x` and
  `{ a; b; } || c`.
- An endless generator that is not a known filter runs until the build's timeout. That fails the mainline's check too, and hides nothing.
- Script files, computed scripts, `sh -c` and traps keep the shell's own rules.

## Details that the manual omits (release 0.4)

The command runs in `bash --posix`, and ends at the first failure that it does not handle with `||`, `if` or `set +e`. That is
stricter than `set -e -o pipefail`. The same rules apply to substitutions in here-documents, and to a script in one quoted argument of
`eval` or `bash -c`. A script file, `sh -c`, and a script that is computed or that another program starts follow their own shell's rules.

| Command | Rule |
| --- | --- |
| `make test \| head`, `make test \| grep -q ok` | `make` runs to its end, and its failure counts |
| `yes \| head -1`, `ls \| grep py \| xargs -r lint` | Text filters such as `yes`, `cat` and `tr` may be cut off, and a `grep` before a `\|` may match nothing |
| `cd lib && make`, `! grep TODO x` | Every part counts, on any line |
| `[ -f x ] && make` | A leading `[`, `test`, `grep`, `which` or `command -v` is a condition |
| `if lint \| grep -q error` | `grep` alone decides |
| `make a & make b & wait` | `wait` reports a failed job. A job that nothing waits for is ignored |
| `for t in $(list-tests)` | A failed substitution counts, unless it has such a condition or `2>/dev/null` |

A node refuses to start with a command that does not say whether a failure is expected, and names the line and the fix. Examples are
`! make | grep FAIL`, `make && break` and `{ make a; make b; } || exit 1`.

## Exact rules and limits in release 0.6

### Results

The command runs in Bash's POSIX mode, and ends at the first failure that it does not handle with `||`, `if` or `set +e`. Unlike with `set -e -o pipefail`, a failure also counts in
`a && b`, `! a`, `$(a)`, `<(a)` and a background job, and inside `eval`, `trap`, `bash -c` and `sh -c`. Bash runs such a script of `sh` unless it is one simple statement.
The script may be in a variable, as in `s='a; b'; bash -c "$s"`, if the command sets that once, outside any block, uses it once, and sources no file.
A script file, or a script that a program prints, follows its own shell's rules. A sourced file runs outside POSIX mode if it defines a function such as `run-tests`, or sources another file.

These are not failures:

- A leading condition, as in `[ -f x ] && make`. At the end of the command or of a function it is an assertion, as in any shell, so write `if` there.
  The exception is a command whose last of several statements runs what it tests for, as in `[ -f x.sh ] && sh x.sh`.
- A `grep` that matches nothing before a `|` or in an argument's `$(...)`, and a filter such as `yes` that `head` cuts off.
  In such a `$(...)`, that includes `xargs grep` and `find -exec grep`.
- A missing file in `! grep TEXT FILE...`, or in an argument's `$(...)` for a lookup that discards its errors: `grep -s`, or `ls`, `find`, `cat`, `head`, `tail`, `stat`, `readlink`,
  `grep`, `git describe` or `git rev-parse` with `2>/dev/null`.
- Anything before the `|` in `if a | grep x`, and a `$(...)` in the condition of a loop.
  If the command sets `pipefail` itself, a failure of `a` is one if `grep` matches. In the condition of a loop it then counts as false.
- A job that the command ends with `kill`, unless `wait PID` asks for its status. The command waits for every other job before it ends.

The output of `<(a)` arrives when `a` has ended. To read from a server, write `<(server || true)`.

A node refuses to start with a command whose failures it cannot all see, and says how to fix it:

| Refused | Write instead |
| --- | --- |
| `{ a; b; } \|\| c` or `if ! f`, where a command before the block's or function's last can fail, as `echo a >file` can | `{ a && b; } \|\| c` |
| `server & make test` or `server & make test & wait $!`: a job to which no `wait` or `kill` of the same shell refers. `kill -0` and the trap of a signal do not count | `server \|\| true & make test` |
| `grep -q ready <(a)`, or `grep -m`, `head` or `sed /x/q`, unless `a` is a text utility such as `git` or `sort` | `grep -q ready <(server \|\| true)` or `grep -q ready <<<"$(a)"` |
| `! make \| grep FAIL`, `! grep FAIL log \| head`, or `PIPESTATUS` after `if make \| grep FAIL` | `make >log; ! grep FAIL log` |
| `bash -c "$script"` with any other variable, `bash <<END`, `"$SHELL" -c 'a; b'`, `docker run IMAGE sh -c 'a; b'` | `bash -c 'a; b'` |
| `alias`, `coproc`, `disown`, `export -f`, `lastpipe`, most uses of `>(...)`, over 64 KiB or 32 levels of nesting | A script file |

| What happens | Result |
| --- | --- |
| The command exits with status 0 | `passed` |
| It exits with status 75, the worker dies or has an error, or the server of the repository, a submodule or Git LFS is unavailable for 2 minutes | `lost`, and the build runs again |
| It exits with another status, or exceeds `--build-timeout` | `failed` |
| The tree has a merge conflict, an invalid path, or a submodule commit or LFS object that was never pushed | `failed`, without running the command |
