# A false condition in the last statement failed the build

A model, as tester, ended a command with `[ -f extra.sh ] && sh extra.sh`, and the manual called a leading condition no failure. A change that deleted the file failed.

**Cause.** The last statement's status is the command's, as in any shell.

**Fix.** A condition that only tests for the existence of the file that the statement then runs is no assertion, because running it would fail anyway. It now passes at the end of a command too.

Passing every final condition was rejected: `[ ! -e defect ] && make` and `test -f output && echo ok` are assertions in release 0.4, and defects would land. Refusing them would stop
working nodes at the upgrade. They keep the shell's meaning, and the manual says so. A command's only statement keeps it too, or a build that ran nothing would pass.

**Tests.** `ShellScriptTest.passesIfFailureIsHandled` and `failsIfAnyLineFails`.
