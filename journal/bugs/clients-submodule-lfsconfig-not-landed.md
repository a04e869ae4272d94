# An unlanded submodule commit chose the LFS server

A model, as tester, moved a submodule to a pull request's commit with an `.lfsconfig`, and the worker contacted that server. A submodule's own commit counted as landed.

Its file now applies only if the mainline's commit of that submodule has the same. Otherwise that of the submodule's default branch does. Using only the mainline's commit was rejected,
because a new submodule with its own LFS server could then never land.
A model, as reviewer, found that a server without a default branch then counted as down. Now the mainline's commit applies there, or no file (`addsASubmoduleWithLfsSettingsAndNoDefaultBranch`).

**Test.** `CheckoutContentTest.unlandedCommitOfASubmoduleDoesNotChooseItsLfsServer`. The cost is one more fetch in such a build.
