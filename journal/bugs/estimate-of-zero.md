# A waiting change showed an estimate of 0 s

Found by a model, as a tester. The forecast resolves a dependency with a failed build at once, because it has no model of the time that a verdict takes.
A change that waits for dependencies now gets no estimate if that would be the present.

Tests: `ExplanationRoutesTest.givesNoEstimateOfZeroBehindADependencyThatAwaitsItsVerdict`, and in a browser `OutagePageIT.dependencyThatAwaitsItsVerdict`.

The browser test first passed without the fix, because a passed build with the dependency kept that likely to land. It now uses a new cluster, and makes the dependency urgent, so that no hold ends the wait.
