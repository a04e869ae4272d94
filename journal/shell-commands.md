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
