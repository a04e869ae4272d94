# Two pipelines that fail in Bash passed

A model, as tester, landed defects with `set -o pipefail; if ! tests | grep -v warning; then exit 1; fi` and with `set +o pipefail; tests | tee log && exit ${PIPESTATUS[0]}`.

**Cause.** The rewriter turned `pipefail` off for every search in a condition, even if the command had set it. And the statement that it inserts before `&&` replaced `PIPESTATUS`.

**Fix.** The two meanings of `if a | grep x` differ only if `a` fails and `grep` matches. If the command sets `pipefail` itself, that case now ends it as a failure, with the remedy.
Before `&&`, the inserted statement is a pipeline with the same statuses. `PIPESTATUS` directly after such a search is refused.

| Rejected | Why |
| --- | --- |
| Follow the command's `pipefail`, as Bash does | `set -euo pipefail; if lint \| grep -q error; then exit 1; fi` would pass whenever `lint` fails |
| Decide by `-v`, `-q` or `!` | Each has a common use in which the other branch fails, such as `if tests \| grep -v ok; then exit 1; fi` |
| Refuse the combination | Many commands start with `set -euo pipefail`, and their searches are mostly harmless |

**Tests.** Cases with `pipefail` and `PIPESTATUS` in `ShellScriptTest`.

**Cost.** With its own `pipefail`, a command that means to tolerate the failure of `a` must write `{ a || true; } | grep x`.
Its `a` also runs to its end after `grep -q` has matched, as in any other pipe.
