# A command's own `pipefail` or `PIPESTATUS` hid a failure, or failed every build

Found by a model, as second reader. It was a regression of the first fix of [`clients-shell-pipeline-hides-failure`](clients-shell-pipeline-hides-failure.md), whose account has the cause, the fix and the tests.
