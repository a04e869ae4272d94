# `xargs -I% grep` and `eval` of a function with a hyphen failed every build

A model listed it from the manual's and the journal's known limits. Both are valid in Bash.

**Cause.** Only the placeholder `{}` was recognized, and POSIX mode refuses such a function name.

**Fix.** Any placeholder is accepted that the inserted wrapper does not contain. `eval "$(PROGRAM)"` leaves POSIX mode under the same condition as a sourced file.

**Cost.** In such a text, an arithmetic error skips one command, as in plain Bash.

The wrapper has `"$@"`, so for the placeholder `@` it gets that character from `printf`.

**Tests.** `ShellScriptTest.runsCommonIdiom` and `runsGrepUnderXargsWithAnAtSign`.
