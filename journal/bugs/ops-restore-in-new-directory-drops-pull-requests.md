# A restore into a new directory cancelled every pull request

Found by a model, as tester, on Gitea. The manual's steps omitted `connect`, and a coordinator without a code host takes queued pull requests for the remains of a `disconnect`.

**Fix.** It cancels none while the restore's pause lasts, so `connect` can also follow the first start. The manual names that step.

**Test.** `StaleChangeCancellerTest`.

**Cost.** After a `connect` or `disconnect` during that pause, the changes that can no longer land stay pending until `resume`.
