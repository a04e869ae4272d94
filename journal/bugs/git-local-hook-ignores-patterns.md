# The hooks of a local remote matched no pattern

Found by a model, as developer, in a new test: a change landed although the `update` hook forbade its path with `git diff --quiet OLD NEW -- ':!src'`.

**Cause.** Every git command ran with `--literal-pathspecs`, which git passes on in `GIT_LITERAL_PATHSPECS`. If the remote is a directory, its hooks are descendants of the push and inherit the variable.
Remotes over HTTP or SSH were not affected.

**Fix.** A push has no pathspec, and runs without the option.

**Test.** `FailureIsolationTest.failsALoneChangeThatAHookDeclinesLikeTheFirstProbe`, in which the change landed before the fix.
