# A negated `grep` of a missing file failed the build

A model found it when it repeated scripts whose build command is `! grep -qs defect feature.txt`. The mainline lacked that file, so its check failed.

**Cause.** [The shell rewriter's fix](builds-failed-substitution-ignored.md) required status 1 of a negated `grep`, and a missing file gives 2.

**Fix.** Both count as "no match", as in Bash and release 0.4. A `grep` that is absent or killed still fails the command.

About 190 ordinary commands were then run in plain Bash, release 0.4 and this release. That showed these siblings, which are fixed:

- `$(ls x* 2>/dev/null)` and `$(grep -s ...)` in an argument failed for a missing file. A standard lookup that discards its errors may now fail there. Any other program may not, because `$(list-tests 2>/dev/null)` would hide a failure.
- `<(a)` silently lost its output under `noclobber` or without `mktemp` on `PATH`, and could not stream from a server.
- A server that was ended by `kill -HUP` failed the command, and one that was ended by `pkill` or `xargs kill` was refused.
- `flock FILE -c 'a; b'` hid the failure of `a`, and is now refused.

These differences from release 0.4 are intended: `[ "$(a)" = x ] || b` fails if `a` does, and `<(server)` without `|| true` waits for the server. `sh -c 'echo "a\nb"; c'` prints the backslash, because Bash runs it.

**Test.** `ShellScriptTest.passesIfFailureIsHandled`.
