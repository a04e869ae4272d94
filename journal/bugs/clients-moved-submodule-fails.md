# Moving a submodule that has a submodule failed a valid change

Found by a model, as tester. The nested URLs that a build may fetch come from a submodule's landed commit, which the worker looked up by path. After `git mv` it found none.

It now also matches the resolved URL. A nested submodule that no landed commit lists still needs an entry on the mainline, and the manual says so.

**Test.** `CheckoutContentTest.movedSubmoduleKeepsItsNestedSubmodule`.
