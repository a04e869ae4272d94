# The shell rewriter hid failures

Models, as testers, found five families of build commands that passed although a test had failed, so that a defect landed. A further command, nested 20,000 levels
deep in `jobs.yaml`, overflowed the lander's stack.

**Cause.** The rewriter accepted whatever it did not recognize. It kept a flat list of statements, judged a pipeline by its last command, and exempted
whole substitutions by their text. One of its own insertions, `|| accept`, turned `set -e` off inside the command that it wrapped.

**Fix.** The parser now builds a tree, including the scripts of `eval`, `trap` and `sh -c`. Each construct is rewritten exactly or refused with a rewrite.

| Construct | Now |
| --- | --- |
| `wait` | Waits for each operand in turn. Only a job that the command itself has killed may fail |
| A job that nothing awaits | Refused if the command has no `wait` or `kill`. Otherwise its shell waits for it at exit |
| A substitution | Only a predicate's own status 1 is accepted. `exec` and `exit` are functions, so the pending signal is handled first. Status 75 is kept |
| `<(a)` | Its output is held until `a` has ended, so the reader cannot finish first |
| A block where Bash ignores `set -e` | Refused if any failure could be lost, following functions to a fixed point. Conditions count too |
| A script in a variable or on standard input | Refused, unless the variable is a [constant](builds-known-k15-hidden-failure.md) |

Depth, length, the number of functions and the size of the result have limits.

**Tests.** `ShellScriptPropertyTest` generates commands from templates and fails each simple command in turn. It also mutates 20,000 commands and requires a script or a refusal.
With 1,500 seeds it found four faults in the new code, which are fixed: `exit 1` in a subshell was taken for a jump; a trap's failure was lost before `||`; one
insertion had the wrong order; and Bash runs no `EXIT` trap in a substitution inside an `EXIT` trap, so the inserted handlers no longer use traps. CI runs 250 seeds. With more templates it later found a block before `||` inside a condition; 4,000 seeds now pass.

A model, as reviewer, then found regressions, which are fixed. An exported function lacked the inserted `exit` and so hid a failure; it is now refused. A server in a subshell
made it wait forever, which is refused too. `$(jobs | wc -l)` saw no jobs, and Bash 5.2 drops a `;` after a here-document in a substitution.

**Cost.** Some commands that release 0.4 accepted are refused, above all `server & make test`, and `$(a 2>/dev/null)` now fails if `a` does.
