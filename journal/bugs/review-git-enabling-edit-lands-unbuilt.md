# A dependency that a file of a third target enabled landed unbuilt

Found by a model, as second reader of the fix in [bugs/git-widened-change-loses-its-order.md](git-widened-change-loses-its-order.md), which has the account.

Test: `CurrentGraphTest.rebuildsAChangeOnceIfAFileOfAnotherTargetEnablesItsDependency`.
