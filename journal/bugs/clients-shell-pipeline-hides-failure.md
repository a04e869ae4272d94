# Two pipelines that fail in Bash passed

A model, as tester, landed defects with `set -o pipefail; if ! tests | grep -v warning; then exit 1; fi` and with `set +o pipefail; tests | tee log && exit ${PIPESTATUS[0]}`.

**Cause.** The rewriter turned `pipefail` off for every search in a condition, even if the command had set it. And the statement that it inserts before `&&` replaced `PIPESTATUS`.

**Fix.** The two meanings of `if a | grep x` differ only if `a` fails and `grep` matches. If the command sets `pipefail` itself, that case now ends it as a failure, with the remedy.
Before `&&`, the inserted statement is a `case` that runs no command after a success. `PIPESTATUS` directly after such a search is refused.

| Rejected | Why |
| --- | --- |
| Follow the command's `pipefail`, as Bash does | `set -euo pipefail; if lint \| grep -q error; then exit 1; fi` would pass whenever `lint` fails |
| Decide by `-v`, `-q` or `!` | Each has a common use in which the other branch fails, such as `if tests \| grep -v ok; then exit 1; fi` |
| Refuse the combination | Many commands start with `set -euo pipefail`, and their searches are mostly harmless |

The first version had three regressions, which a model found as reviewer. In POSIX mode `${!#}` is not the last argument, so the check never ran, and failed under `set -u`; its tests passed for that wrong reason.
It repeated the statuses with a pipeline, which was wrong if `||` had skipped the original. And it took any `pipefail` in the text for that of every shell and subshell.

**Tests.** Cases with `pipefail` and `PIPESTATUS` in `ShellScriptTest`.

**Cost.** With its own `pipefail`, a command that means to tolerate the failure of `a` must write `{ a || true; } | grep x`.
Its `a` also runs to its end after `grep -q` has matched, as in any other pipe.

A further lead was `! grep TEXT missing file | head`, which passed despite a match, because `grep` exits with status 2. With all files present it failed with or without a match, so no working command has that form, and it is now refused.
