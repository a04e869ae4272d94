# `sh -c`, computed scripts, traps and unawaited jobs hid failures

See [bug-builds-failed-substitution-ignored.md](bug-builds-failed-substitution-ignored.md), which has the same cause and fix.

A script in a variable and a job that nothing awaits are refused at start, with a rewrite. Neither can be run exactly: the first is unknown until it runs, and the second may be a server or a slow test.

Two of the tester's commands are refused, which the tester's script allows in its description but does not handle. Neither can run exactly. The script of `bash -c "$script"` is known only
inside the sandbox, where there is no parser. And `sh unit.sh & sleep 1` cannot be told from `server & make test`: waiting would hang the second, and not waiting would miss a slow failure of the first.
`ShellScriptTest.failedTestInAnotherShellTrapOrJobFailsTheCommandUnlessItIsRefused` has all four.
