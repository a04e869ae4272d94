# The repair of a pruned submodule commit could not land

A model, as tester, pinned a submodule at a commit that its server then pruned. Every build of the repair failed, because the submodule's nested submodule counted as unlisted.

**Cause.** The permitted URLs came from the mainline's commit of the submodule, which was skipped if the mirror lacked it.

**Fix.** The worker fetches that commit, and uses the submodule's default branch if the server lacks it. A submitter controls neither.

**Test.** `CheckoutContentTest.replacesAPrunedCommitOfASubmoduleThatHasANestedOne`.

A change that only removes `update = none` is still refused, because that setting is how a project marks a private submodule. The message and the manual now say so, and give the remedy.
