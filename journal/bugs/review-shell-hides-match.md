# A negated `grep` passed despite a match

A model, as reviewer, found three regressions of [the fix for missing files](builds-negated-command-fails.md).

- `! grep -r TEXT src docs` passed once `docs` was gone, because grep then exits with status 2 even after a match. That status now repeats the search with `-q`, which gives 0 for a match.
- `find -exec PROGRAM 2>/dev/null` counted as a lookup, which hid the program's failure. It no longer does.
- A final `command -v pytest && pytest` or `[ -x test.sh ] && ./test.sh` passed without testing. Only a test of a file's existence now makes the last statement optional.

An invalid pattern still counts as no match, as in any shell. **Test.** `ShellScriptTest.failsIfAnyLineFails`.
