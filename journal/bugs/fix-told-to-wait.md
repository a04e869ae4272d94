# The fix of a broken mainline was told to wait

Found by a model, as a tester. `WaitClassifier` said that every change is built again after the recovery. It now says so only if the change has no running build.

Test: `ExplanationRoutesTest.saysThatAChangeIsBeingBuiltDuringAnOutage`.
