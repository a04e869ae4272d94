# `exit 0 1` passed

A model, as reviewer, gave the lead. With `exit $(sort -u *.status)` on a real cluster, a change that made one status 1 landed. Plain Bash fails with "too many arguments".

**Cause.** The function that replaces `exit` read only its first argument. **Fix.** It fails with Bash's message if there are more. **Test.** Two cases of `ShellScriptTest.failsIfAnyLineFails`. It costs nothing.
