# `sh -c`, computed scripts, traps and unawaited jobs hid failures

See [bugs/builds-failed-substitution-ignored.md](builds-failed-substitution-ignored.md), which has the same cause and fix.
Three of the tester's four commands now run and fail the build. The fourth is refused at start.

**A script in a variable** was at first always refused, because its text is known only inside the sandbox, where there is no parser. That is not so for a constant.
If a top-level statement assigns a quoted literal, and the name occurs only once more, as the script, then the literal is checked and edited in the assignment.
Any other variable is still refused, and so is a constant in a command that sources a file, which could assign it.

**`sh unit.sh & sleep 1` stays refused.** It has the same form as `server & make test`, and nothing in the text says whether the job ends by itself.

| Option at the end of the command | Why not |
| --- | --- |
| Wait for the job | With a server, every build hangs until its timeout |
| Count only a job that has ended | A test that fails after 1.1 s passes, so a defect lands |
| Fail if the job still runs | With a server every build fails, and with a test the verdict depends on the load |
| Wait only if nothing but `sleep` follows | It fits this one command. `server & sleep 5` would hang, and `tests & lint` would still be refused |

The refusal comes before any build and names both rewrites, `wait` and `|| true &`. The tester's script allows a refusal in its description, but its code ends with an exception, so that variant exits with status 1.

**Tests.** In `ShellScriptTest`: `failedTestInAnotherShellTrapOrJobFailsTheCommandUnlessItIsRefused` has all four commands; also `checksTheScriptInAConstantVariable` and `refusesTheScriptInAnyOtherVariable`.
